# After a give-up, a restart let the old owner outlast the wait

**Found by** the testers of configuration and combinations, both models.

**How it showed.** With the controller's leader restarted, lost objects were granted while the old owner's lease was still being
renewed.

**Cause.** Two timers, each begun again by its own process's restart: the leader's, which ends the old seat's sessions, and the
primary's, which took them to be over.

**Fix.** The fact is awaited as well as the time. A seat that lost the name's shard says in its answer to the survey whether an
owner may be left. While its own cluster holds it, that is read from the session table. Any later heir goes by the seat's first
list, since an emptied shard is swept only once the sessions have gone.

**Tried, or not taken.** Waiting for the list alone was simpler, but would make `LOST` wait for the whole handover of a large
cluster.

**Cost.** A give-up's handover lasts as long as the old sessions, about a minute.

**Test.** `OldOwnersTest.anOwnerIsOutwaitedThoughARestartGaveItsSessionAnotherMinute`.
