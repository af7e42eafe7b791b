# In a quiet cluster, a primary whose disk hung was kept

**Found by** the tester of the clients' fixes, a model, twice of two on real hosts. Release 0.3.0 has it too.

**How it showed.** One host of five took 20 s to sync, and only shards that it led were written. Nothing was saved there, though both backups were well. With writes to all shards it was replaced in about a second.

**Cause.** All evidence against a host was other primaries' timing of it as a backup. Nothing reported a host's own stuck sync.

**Fix.** A primary whose disk has been over one write for 2 s calls itself stuck, if most of the backups that it asked meanwhile were far quicker. So it says nothing when all disks are slow.
The time is counted in ticks, as a host that was paused has yet to see that its write is done. The leader sets it aside, and excludes it if a probe cannot sync either. The complaint has no new field.

**What is left.** In such a cluster a disk that takes under 2 s is put up with.

**Cost.** The lookout's 25 ms timer also runs while the host's own disk is writing. In a quiet cluster a 2 s hiccup now moves shards, as it did in a busy one.

**Test.** `HungDiskTest`, also with the controller's leader as the sick host, with no host to spare, and with all disks slow.
