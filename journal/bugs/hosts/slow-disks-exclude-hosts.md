# If every disk takes seconds to sync, hosts are excluded

**Open. Found by** a review of [a fix beside it](../storage/disks-stop-together.md).

**How it shows.** With syncs of 3 to 12 s on all five hosts, two were excluded from their shards within a minute, though no other disk was better. That was in the simulator.

**Cause,** by reading. A peer whose disk has been over one write for 4 s is called stuck, whatever the others take. The leader then gives it about 400 ms to sync.

**Tried.** A witness waited for a peer that says it is syncing for four times its own disk's longest write, up to 20 s. On each of eight seeds, one or two hosts were still excluded. It would also delay the verdict on a hung disk beside a slow one, so it was not kept.

**Not tried.** The leader could have another host sync first, as it does when a host accuses itself.

**Test.** `SlowReplicasTest.norExcludedIfEverySyncTakesManySeconds`, which is expected to fail.
