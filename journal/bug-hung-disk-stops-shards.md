# In a quiet cluster, a primary whose disk hangs is kept

**Open.** Found by the tester of the clients' fixes, a model, twice of two on real hosts. Release 0.3.0 has it too.

**How it shows.** One host of five takes 20 s to sync, and only shards that it leads are written. Nothing is saved there, though both backups are well. With writes to all shards it is replaced in about a second.

**Cause, by reading.** All evidence against a host is other primaries' timing of it as a backup. Nothing reports a host's own stuck sync.

**Attempts.** None yet. The store can say how long its disk has been over one write, so the host could accuse itself.

**Test.** `HungDiskTest`, expected to fail.
