# A term that committed before it was recorded lost an acknowledged write

**Found by** the core tester, a model. The docs already admitted a second form: if the members of such a term were lost before it
was recorded, the member that it had left out could not lead, and two racks' loss took the shard.

**How it showed.** A led a shard with B and C. C died, and D was to replace it. B synced a write; the link from A to D was down. A was
cut off, and B came back from an older disk. D told the controller that it had never joined, so a primary without the write was
chosen. Then A reached D, D joined, and A acknowledged the write. Its owner read the version before.

**Cause.** An [early term](../../failover.md#early-terms) opened on its members' word alone. So the controller chose a successor from answers
that could become false after they were given.

**Fix.** No term commits until the controller has recorded it as open. A late join then changes nothing, since the record is refused once a
later term has been issued. The leader issues no early term, and a primary does not open early even under a leader of 0.3.0 that
does. A stored map may still hold one, so the rules for reading it stay, with the hole closed: a member that has not joined counts
only once that term's *primary* is gone. The code is in [experiments](../../../experiments/early-terms/README.md).

**Not taken.** Sealing a host at the controller's inquiry would close this hole but not the admitted one, and could stop a live term,
since disks are also asked under a working primary.

**Cost.** One more controller commit in each failover: 150 to 350 ms for a rack of a 40-host cluster, as measured when early terms
went in. No format changes.

**Tests.** `UnrecordedTermTest`, whose two cases both fail on 0.3.0; `SuccessionTest` and `EarlyTermTest` for a stored early term; and the simulator's
`SERVED_ONLY_IN_RECORDED_TERMS`, which the fixed range of seeds breaks on 0.3.0.
