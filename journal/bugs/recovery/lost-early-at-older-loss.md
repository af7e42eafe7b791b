# A lost object was granted again at once, beside its owner

**Found by** the testers of configuration and combinations, both models.

**How it showed.** One second after a give-up, objects that had once come through an abandoned cluster were granted to
`acceptLoss`. Their owner's lease ran for another minute.

**Cause.** The seat that marks a name lost is where the surviving pointers end, which need not be where the object was. Only
that seat's own loss was outwaited.

**Fix.** The latest loss of the name's shard in any cluster is outwaited, and [every seat is asked about
owners](give-up-owner-outlives.md).

**Cost.** An object that was lost long ago, and is first claimed just after a give-up, waits too.

**Test.** `OldOwnersTest.anOwnerIsOutwaitedThoughTheLastPointerToItsSeatIsGone`.
