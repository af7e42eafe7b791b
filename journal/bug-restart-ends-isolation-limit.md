# A cut-off cluster's hour ends if all its hosts restart at once

**Open.** It is what the fix for [one restarted host](bug-restart-while-cut-off.md) left. A model that read the docs against the promises saw that it breaks one.

**How it showed.** In the simulator a cluster was cut off for a minute, and then all its hosts were restarted together. The owner of a `survive: rack` object lost its session, with most of the hour to go.
In a cluster that was not cut off, it went on saving.

**Cause.** The isolation limit counts from the end of the last standing, which only running processes know. A disk cannot say how long its host was down. So the new processes assume that no time is left.

**Why it stays.** No fix was tried. Assuming more could let an owner save after its cluster has been abandoned. A note on disk with the boot's id and clock was judged by reading:
knowing of a standing also ends a cold start's check for disks that were put back, and such a note would be put back with them.

**Cost.** The cluster's sessions end early, and it serves nothing until it is back in touch. What owners had not saved is lost.

**Test.** `OneHostsFaultTest.evenInACutOffCluster`, which is expected to fail.
