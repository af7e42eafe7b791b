# Switching history off dropped changes with no gap

**Found by** a model tester. Ten saves that awaited a restarting archiver never came.

**Cause.** The series just stopped, and only a cluster that was behind another counted as a gap.

**Fix.** The same as for [a stalled archive](stalled-archive-tells-no-gap.md): the series ends in an open gap, from the last time that it is whole.

**Test.** `SoundnessTest.anArchiveThatIsBehindAsAWholeTellsOfAGap`.

**Not taken.** Keeping the changes until they are stored. Switching history off is the way out when no archiver will return, for a retirement and for an erasure.
