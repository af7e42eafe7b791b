# Hosts that were frozen with their clocks went on trusting their leases

**Found by** reading, as what two fixes left: those for [suspended machines](K16-suspended-clock.md) and for [giving shards up](../recovery/give-up-relies-on-clocks.md).

**How it showed.** Three hosts were cut off and frozen, their shards were given up, and new owners saved. On resuming, the three granted the older states, showed them to `object show`,
and said `NOT_FOUND` of a name that may have been made again. A whole cluster that was frozen and retired answered a look with an older state than its heir had saved.

**Cause.** All of these rested on a lease, and a lease is read from a clock. Only saves, reads and looks were countersigned, and a look asked no standby while its host believed in its standing.

**Fix.** The voters also countersign each turn that grants an object, sends it to another cluster or shows its state (`SeatRecords.countersign`). They are asked once the record has been read,
beside the commit, so a claim that has waited for an owner gets a fresh signature. A grant that they do not sign has committed, and ends `UNKNOWN`. `NOT_FOUND` waits for them too.
A look at a protected object always asks a standby, after its turn, so that the owner does not wait.

| Option | Why not |
|---|---|
| One signature as the call comes in | The freeze may fall within its wait for an owner |
| Ask before the turn if the voters were not heard lately, as saves do | Claims would queue for the record out of order, and an idle host would wait twice |
| No signature before a search in other clusters | A lost host could fetch an object into a shard that nobody will read again |

**Cost.** A grant waits for the longer of its commit and a round of the voters, which may wait 3 ms for a relay, or [longer under grace](../hosts/large-clusters-lose-leases.md). One that moves or creates a name waits for a round more.
The rounds are paced as before, so the most that a voter can be sent is unchanged. Grants no longer ride out a silent majority of voters on the host's lease.
A look at a `survive: cluster` object takes a round trip to the nearer standby, and is refused while both are dark, as its owner's read is.

**Tests.** `LostShardsTest.andSoDoThoseWhoseClocksStoodStill` and the three after it, and `FrozenClusterTest.aLookShowsNoOlderState`.

A whole cluster that is frozen signs for itself, so [a standby countersigns its grants](frozen-cluster-grants.md).

## What cannot be fixed

Take two runs: one with no freeze, and one with a freeze just before a call. Memory and every clock are the same in both, so only a message can tell them apart.

A frozen game server says `isOwned()` beside the next owner, as that sends none (`FrozenClocksTest`). It can neither read nor save.
