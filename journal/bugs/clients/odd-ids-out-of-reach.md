# No command could name some objects

**Found by** a model tester. A game may use an id with U+FFFD, or one that ends in a carriage return. No command could show, delete or erase it.

**Cause.** The guards against [spoilt arguments](../commands/arguments-in-c-locale.md) and lists from Windows had no way out.

**Fix.** `--verbatim`, which both refusals name. A spoilt argument and a true one look alike, so both stay refused by default.

**Not taken.** Escapes in ids would change the meaning of those that have a percent sign or a backslash.

**Test.** `TlsTest.anOperatorReachesAnIdThatLooksSpoilt`.
