# Classes that did not fit the heap were accepted, and the cluster never stayed up

Found by the stress tester, a model.

**How it showed.** An operator added 44 classes of 1,024 shards to hosts with heaps of 64 MiB. The review named no harm. Hosts ran out of heap, and again at each start, and a class cannot be removed.

**Cause.** A host turns copies away when its memory is tight, but a new class's shards open empty, with no copy, and every host keeps the whole map.

**Fix.** Heartbeats carry each host's heap. `ShardRoom` adds up the shards of the open classes and the new ones, and compares that with what the smallest heap may keep.
`class apply` is refused if a cluster says that they do not fit. The planner asks the same question and opens no class that fails it, which covers a founding, an added cluster and one
that did not answer the review. `status` gives the reason, and the class opens once the hosts have larger heaps.

**What it leaves.** Only shards are counted, not the records that a host already has. A map that is [too large already](too-many-classes-stored.md) needs larger heaps. A leader that has no reading from a
host, as from one of an older release, goes by the others' heaps and its own.

**Cost.** Three optional fields in messages.

**Test.** `ManyClassesTest`.
