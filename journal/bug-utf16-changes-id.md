# Half of a surrogate pair in UTF-16 changed an id

**Found by** a model tester. An import of a UTF-16 file exited 0, and created the object under an id with U+FFFD. HTTP bodies in UTF-16 did the same.

**Cause.** The JSON parser decodes UTF-16 with a reader that replaces what is malformed, so the check for whole text never saw the half. It does refuse a surrogate in UTF-32, and overlong UTF-8.

**Fix.** UTF-16 reaches the parser unit by unit, and the existing check refuses the half.

**Not taken.** Refusing UTF-16 would break files from Windows tools that work today. A strict decoder fails a buffer ahead of the parser, and so would name the wrong line.

**Cost.** A look at the first four bytes of each body.

**Tests.** `BackupReaderTest.halfOfASurrogatePairInUtf16…` and `WholeTextTest.soItIsInUtf16`.
