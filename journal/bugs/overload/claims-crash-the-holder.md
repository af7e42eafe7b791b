# A burst of claims on large objects ended their holder

Found by the core, moves and stress testers, all models, who each met it in their own way.

**How it showed.** With no fault, a game server activated 120 objects of 4 MiB that lived in another cluster. Their primary, with a heap of
192 MiB, ended in `OutOfMemoryError`. Repeated activations at the home did the same.

**Cause.** A request was admitted by its own size, a few dozen bytes, and then read a state that it kept until a commit or a
confirmation. Counting was left to each reader: two of nineteen did it, and both after reading.

**Fix.** `PrimaryHandle.body` takes a `Permit`, and charges it the size in the index before it reads. A record's turn has one permit, reads
the state once, and gives it back as the turn ends. So nothing is held while a claim waits for an owner, and the refusal,
`OVERLOADED`, comes before any change. A state that is sent or dropped within one step says so with `Permit.WITHIN_STEP`. States that arrive from other
clusters are counted too; their sender still has them, so dropping one is safe.

Leaving, arriving and paging each have a bound of their own, and one state always fits each. With a shared one, a move between two seats
of one host could refuse itself, and two busy clusters could refuse each other's standby copies.

**Elsewhere.** An heir's read of the standbys, a standby's answer to it, parcels, bundles' answers, and repair from a standby are counted in the
same way. A backup kept each shard's last page for a repeat; the state that overfills a page is read only as the page is sent. The lists of disputes
and of loose ends had fixed lengths, and are bounded by the heap.

**Cost.** More `OVERLOADED` in a burst of large states: eight of the largest leave a host at once. No format or protocol changes.

**Tests.** `LargeBurstTest.claimsFromAnotherCluster` and `claimsAfterARetirement` measure each host's heap, and go on until every claim has its state.
