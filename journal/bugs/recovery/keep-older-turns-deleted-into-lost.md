# `--keep-older` made deleted escrows `LOST`, though nothing of their class was kept

**Found by** a tester of the rebuild, a model.

**How it showed.** A dark cluster was retired, and its escrows were handed over from the standbys. After its rebuild and `--keep-older`, deleted ones could be created again.

**Cause.** A class counted as kept unless the cluster was on a list with standbys, and those lists had finished.

**Fix.** It counts as kept only if the cluster is alone on one of its lists. That also serves a class that is partly without standbys, which could only be given up.

**Cost.** None.

**Test.** `RebuildTest.keepingWhatHasBeenHandedOver…`.
