# `safe-to-stop` passed hosts that had the only complete copies

**Found by** one of the operator, moves and configuration testers, all models. Two hosts left their shards at `SIGTERM` while repair was slow. Each was called safe, and wiping them lost shards.

**Cause.** `Departure` looked only at shards of which the target was a member, or was placed to be.

**Fix.** It looks at every shard that may need the disk (`Progress.keepers`), and after a rebuild at all that have not opened. A copy elsewhere counts only if that very process is in the latest term, is not stopping, and has answered a probe since the question. The leader confirms that it leads before it describes the cluster. The last two came from reading: a host that had died a second earlier was still counted.

**Cost.** One probe of each host for each question, and up to 2 s when one is silent. A round of Raft for each `status`.

**Test.** `SafeToStopTest.aHostThatHasLeftAShardIsNeededUntilItsSubstituteIsComplete`, `aLossCountsBeforeTheLeaderHasNoticedIt`; `SAFE_MEANS_SAFE` in the seeds, which failed 4 of the first 60 without the fix.
