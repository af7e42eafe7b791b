# A shard that was split over a rack was lost if the controller outlived the other two

**Fixed.** Found by two testers, both models, by reading, and then shown in the simulator and on real hosts. The loss was told, and no answer was older.

**How it showed.** A rack is away while objects are claimed. A rack-mate stands in, and has yet to be filled when the shard's other two racks are destroyed. The controller's majority is in further racks.
The shard is `LOST`, though the rack's two disks together have every write. The only ways out were a disk that came back, and `config give-up`.

**Cause.** Those disks lack grants, releases and departures. A shard may [do without them](rebuild-loses-shard-split-over-rack.md) only after a rebuild, which ends every session, takes a new seat and
asks the others about each object. Without those an object could have two owners. And `--rebuild` is refused while the controller works.

**Options.** Only the last was built.

| Option | |
|---|---|
| Gather in a failover, or in a give-up | The gaps hide grants and departures, so it could give two owners |
| Rebuild only the lost shards | It needs the new seat and the end of the sessions all the same, so it is a second mechanism that saves little |
| Accept `--rebuild` while the controller works | A command from a stale plan would end every session. And its lost hosts would cast doubt on sound shards, where they span three racks |
| An option of its own, `--gather`, which loses no host | Chosen |

**Fix.** `cluster recover --gather` rebuilds the controller whether it works or not. It is refused while a host is missing, so the working controller strikes those off first,
and the rebuild has no lost host to doubt. `status` and the dry run of `give-up` name it.

**Cost.** An operator must ask. Every session of the cluster ends, an era is used, and its sound shards wait with the rest.
A real `give-up` does not insist that gathering was tried.
The cluster also abstains until it has asked the others for its last vote, as after any rebuild. If one of three goes dark in those seconds, the third has no standing either, which was [fixed later](gather-needs-both-others.md).
A working controller seemed to have forgotten no vote, and so not to need that. But `--gather` is also the step after every disk was put back unnoticed, and that controller works too.

**Tests.** `SplitOverARackTest.theRackHasEveryWriteEvenIf…`, `alsoInAGroupOfOne` and `gathering…`. In one run on ten real hosts, 8 lost shards came back with all 32 objects.

## Beside a cluster that is then abandoned

A gathered cluster may have forgotten sending an object to a dark one. Once that is abandoned, nothing can vouch for the copy that stayed, and only claims' errors named `--keep-older`.
Taking the abandonment for that word would serve older states unasked, and calling the objects `LOST` would lose a whole class. So the wait stays, and `abandon`, its dry run and `status` name the classes and the command (`HeldBack`).

Writing the test showed a dead end: only the rebuilt cluster could give the word, though its heir holds the objects once it is retired, and it may be gone by then. Now the heir can. `HeldBackTest` has both.
