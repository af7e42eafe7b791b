# One flipped bit in a footer dropped rows

**Found by** a model tester. A restore exited 0, and 8 of 14 players were gone.

**Cause.** Parquet's checksums cover only pages' data.

**Fix.** A footer and a `base.json` have a checksum, placed where other readers ignore it. Files of 0.4.0 have none, so a row group's two counts of rows are compared too.

**Test.** `SoundnessTest.aFlippedBitInAnyByteIsRefusedOrChangesNothing` and `aDamagedBaseIsRefused`.

**Cost.** 21 bytes a file.
