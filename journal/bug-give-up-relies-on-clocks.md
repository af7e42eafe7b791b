# Giving up shards whose hosts still run relies on clocks (open)

**Found by** the model that [made those hosts stop](bug-lost-hosts-go-on-saving.md).

**How it shows.** Every host of a shard is cut off, declared lost, and the shard given up. If their clocks stood still meanwhile, they accept an old owner's write after
the object was started again.

**Why it is open.** The hosts have every copy and hear nothing. To them, a run in which the controller is between leaders for a second is the same as one in which
they were given up an hour ago. They must save in the first, so only a clock can stop them in the second. The other way is for each write to wait for a majority of the
controller. Then no write outlasts an election, and the controller is on the path of every request. That was not built. Switching the hosts off first needs no clock.

**Test.** `LostShardsTest.soDoThoseWhoseClocksStoodStill`, expected to fail.
