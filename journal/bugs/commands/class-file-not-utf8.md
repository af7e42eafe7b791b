# A class file that was not UTF-8 was applied with other rules than it had

**Found by** the libraries tester, a model. `site != zürich` in Windows-1252 barred nothing, and half of the saves had a replica on the barred host.

**Cause.** `StrictFile.text` replaced each byte that it could not decode.

**Fix.** It decodes strictly, and names the line. Every file that an operator writes is read there.

**Cost.** A host's file with such a byte, even in a comment, no longer starts a host.

**Test.** `StrictFileTest.aFileInAnotherEncodingIsRefusedAtItsLine`.
