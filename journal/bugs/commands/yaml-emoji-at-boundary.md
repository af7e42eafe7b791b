# An emoji at one place in a YAML file gave a stack trace

**Found by** the libraries tester, a model, with such a character as a file's 1,025th.

**Cause.** snakeyaml-engine 3.0.1 reads the second half of a surrogate pair past the end of its buffer.

**Fix.** Release 3.2 of that library, which does not. It costs nothing.

**Test.** `StrictFileTest.anEmojiMayStandAtTheEndOfTheParsersBuffer`.
