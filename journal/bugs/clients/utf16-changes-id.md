# Half of a surrogate pair in UTF-16 changed an id

**Found by** a model tester. An import of a UTF-16 file exited 0, and created the object under an id with U+FFFD. HTTP bodies in UTF-16 did the same.

**Cause.** The JSON parser decodes UTF-16 with a reader that replaces what is malformed, so the check for whole text never saw the half. It does refuse a surrogate in UTF-32, and overlong UTF-8.

**Fix.** Behind that reader a replaced half and a true U+FFFD look alike, so `WholeText` refuses both, and names UTF-8.

**Tried, and undone.** In 96b950fd a reader of our own recognized UTF-16 and passed it on unit by unit, so that the existing check refused the half. That worked on a real host.
But it was 64 lines of detection and decoding in front of every HTTP body, and the project leaves those to its libraries.

**Not taken.** Refusing UTF-16 would break files from Windows tools that work today. A strict decoder fails a buffer ahead of the parser, and so would name the wrong line.

**Cost.** A UTF-16 file with a true U+FFFD must be saved as UTF-8.

**Tests.** `BackupReaderTest.halfOfASurrogatePairInUtf16…`, `WholeTextTest.soItIsInUtf16`, and the next of each. The first had a true U+FFFD in its good line, which is now tried in UTF-8.
