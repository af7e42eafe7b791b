# `config give-up` wrote off shards that had reopened

**Found by** the configuration and follow-up testers, both models.

**How it showed.** At a host that had just been cut off, the command gave up eight shards where four were lost, with the writes
saved in the others since.

**Cause.** The list came from that host's own map, and nothing kept a shard lost between the reading and the vote.

**Fix.** The controller itself marks the shards that are lost, with the version that is sought, and only those are proposed, for
that version only. A marked shard does not reopen until the version is decided. A primary that was filling its gaps serves only
once the controller has recorded that it is through, so it cannot slip past the mark.

**Tried, or not taken.** Lifting the mark after a time would race the vote.

**Cost.** Two optional fields, so the cluster must have finished its upgrade. A filled primary serves one controller commit
later. If the vote fails, the shards stay closed until the command is repeated or any other change is made, and `status` says
so.

**Test.** `LostShardsTest.aHostWithAnOldMapGivesUpNothingThatHasReopened`, `aDiskThatReturnsDuringTheVoteReopensNothing`.
