# A burst of saves took a backup's disk past a strict `freedisk` bound

The docs admitted it as a limit, and a tester, a model, showed it on real hosts.

**How it showed.** Eight game servers saved 1,200 states of 60 kB at once. A host with 24 MiB of room above its bound went under it.

**Cause.** A backup wrote what it was sent and objected afterwards, and each other host may have 48 MiB under way. It also judged its disk
before the batch was on it, so the batch that crossed the bound was acknowledged.

**Fix.** Each member lends its room to the hosts that send it saves (`Lender`), and a primary spends that `Loan` before it appends a state.
Half of the room is shared out unasked, and the rest goes to states that are larger than a share. A backup now judges its disk as it answers.

An [earlier entry](../../stale-disk-readings.md#room-for-grants-and-for-saves-under-way) turned credits down for two reasons. Idle peers' credits: a loan now lapses after 20 s, and each
request replaces the last. Shares too small for a large state: that is asked for by its size.

**Not taken.** A backup that keeps only the head of what does not fit needs no message. But the write would replace the acknowledged state, and leave one copy.

**A first version** had no recall. When another program filled a disk, the loans from before it, a dead rack's among them, were larger than all the room,
and `DiskTest` found a substitute refusing saves for seconds. A lender that cannot meet a request now has the large loans renewed at once, and forgets those of hosts that are down.

**Cost.** Only for classes with a strict `freedisk` rule. One small call every 5 s from each host to each host that it shares a shard with, for each class.
Near the bound, a burst is `OVERLOADED` until it fits, and a state over half of the room is `RULES_UNMET`. A small store counts up to four bytes for each that it lends.
The first save after the rule is added can be `OVERLOADED` once.

**What is left.** A new member's starting tail is charged to a loan, but [not refused for it](../placement/copies-pass-freedisk.md). Nothing is lent until every host of the cluster runs 0.3.1.

**Test.** `DiskBurstTest`.
