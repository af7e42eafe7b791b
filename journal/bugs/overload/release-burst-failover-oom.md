# Releases of large objects during a failover put every host in a crash loop

Found by the core, storage and stress testers, all models, who each met it in their own way.

**How it showed.** A game server released 480 objects of 1 MiB just as one of three hosts froze. The other two, with heaps of
256 MiB, ended in `OutOfMemoryError`, and so did whichever host led those shards after each restart.

**Cause.** A release is a head of a hundred bytes, and was budgeted as one. A new term turned every uncommitted head into a whole
record, in case a member lacked the state: the primary read all those states at once, and each member gathered them in its heap
so as to write them in one step. The entries were on disk, so every start did it again. Such work cannot be refused.

**Fix.** No tail holds a state that a budget does not count.

- The store keeps an entry's key, head and address. `Store.Tail` reads one state at a time.
- A link reads states as it writes a batch, and keeps none while it waits: a repeat is written afresh.
- A member cuts its log back to what it shares with the primary, and appends the rest as it comes. Its disk claims the new term
  only with the last entry. Until then it claims the old one, which stays true, since the primary has every committed entry.
- For a tail over 64 KiB the primary asks first. A complete member is then sent only the heads that it lacks.
- A compaction gives a tail's frames their new addresses at once, but copies their states only as each batch is written.
- A member with too much unsynced turns large runs away, since every other host has a window of its own.

**Designs that were dropped.** Charging a head at its state's size would have refused plain releases, and left a tail that is
already on disk needing a larger heap. Staging a joiner's tail on disk does not work: replay forgets staged frames at any
other frame. Sending heads alone to a substitute would leave a state on fewer disks that can supply it.

**Cost.** One more round trip for a term that starts with a large tail, and a read for each repeat. `RunRemark.last` is new and
optional; nothing stored changes. A member of an older release still gathers its tail in its heap. A substitute must be sent
every state in the tail before the term opens, which takes as long as those bytes do.

**Tests.** `LargeTailTest` and `LargeStatesTest` measure what each simulated host can reach against a heap of 160 MiB. Without
the fix they find up to 344 MiB. The planted bug `joiner-claims-the-term-at-once` guards the new way of joining.
