# A rebuild forgot objects that had left for a cluster since retired

**Found by** a tester of the rebuild, a model.

**How it showed.** Objects left while a rack was down, and their new cluster was retired while dark. The rack came back, but had yet to copy what it missed when the
others were destroyed. The old states were granted, and later two owners saved.

**Cause.** A seat was passed over if it was retired before the version that the survivors' *controller* knew. Their disks were older than that.

**Fix.** That version counts only if a survivor was complete in every shard, and then less one, as the last may not have reached every primary. Otherwise every seat counts.

**Cost.** Such a rebuild waits for any stranded cluster, and needs `--keep-older` if one was ever abandoned.

**Test.** `RebuildTest.whatItHadYetToCopyMayBeADeparture…`.
