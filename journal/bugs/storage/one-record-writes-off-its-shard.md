# Giving up one damaged record wrote off its shard's other protected objects

**Found by** the operator tester, a model, three times of three. It was never released.

**How it showed.** One escrow's key was damaged on every replica of its holder. A standby was destroyed and retired, and the copy to its successor stuck at that record. The operator gave the record up and
abandoned the standby. All 200 other escrows of the shard were `LOST`, though the holder had them. Before the abandonment they were `UNAVAILABLE`.

**Cause.** A ruined record has no name, so its member counts as gone for the whole shard. Only a list with no standbys was still read there. With one more member gone, any other was written off unread.

**Fix.** A member that has given up only damaged records answers for the rest, once the owners are outwaited, and sweeps them. What it lacks proves nothing: the heir then needs the other members, or takes that
name for written off if they are gone too. The list is still written off on record, so such a name is `LOST` and never `NOT_FOUND`.

**The same mistake elsewhere,** both shown in the simulator and fixed with it: a standby that gives up a copy, beside a holder that is abandoned; and a holder and a standby that each give up a record.

| Not taken | Why |
|---|---|
| Read the holder only once the list is written off | Its sweep would be over by then, with that shard left out |
| Let the member refuse what it lacks, unless the list is written off | It may have a later configuration than its heir, which would take the answer for proof |

**What it missed at first.** The same tester had two healthy clusters give up one record each, and lost 102 objects. The first fix kept 100, but took the holder's lack for the last word. The heir now asks the
standbys too, if each has lost at most damaged records. [Another form](../recovery/give-up-at-sole-heir.md) needed more.

**Cost.** Those records are handed over one by one. Where the list is written off, they wait for a dark member that may have them, until it is abandoned.

**Tests.** `RuinBesideALossTest`. All but the owner's case failed before.
