# An archive that was behind as a whole told of no gap

**Found by** a model tester. With the only archiver dead, `history show` had neither a save nor a gap.

**Cause.** Clusters were compared only with each other.

**Fix.** They are also compared with the present.

**Test.** `SoundnessTest.anArchiveThatIsBehindAsAWholeTellsOfAGap`.
