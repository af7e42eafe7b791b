# A shard that is split over a rack is lost if the controller outlives the other two

**Open.** Found by two testers, both models, by reading, and then shown in the simulator. The loss is told, and no answer is older.

**How it shows.** A rack is away while objects are claimed. A rack-mate stands in, and has yet to be filled when the shard's other two racks are destroyed. The controller's majority is in further racks.
The shard is `LOST`, though the rack's two disks together have every write. The only ways out are a disk that comes back, and `config give-up`.

**Cause.** Those disks lack grants, releases and departures. A shard may [do without them](bug-rebuild-loses-shard-split-over-rack.md) only after a rebuild, which ends every session, takes a new seat and
asks the others about each object. Without those an object could have two owners. And `--rebuild` is refused while the controller works.

**What would end it.** A rebuild of some shards under a working controller. That was not attempted. Release 0.3.0 admitted this case as a limit.

**Test.** `SplitOverARackTest.theRackHasEveryWriteEvenIfTheControllerOutlivesTheOthers`, which is expected to fail.
