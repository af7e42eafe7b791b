# Behind one cut link `session end` never ended, and owners were never told `wanted`

**Found by** the tester of [starved-rack-evicts](starved-rack-evicts.md), a model. That fix had caused it.

**How it showed.** A game server renewed at a host that was cut from the leader alone. Every renewal gave a full lease, so it never tried another host.

**Cause.** The voters renewed for any host whose leader was silent, but dismissals and notices of claimants were in the leader's memory only.

**Fix.** A voter that hears a leader in office abstains, so such a renewal fails as it used to. A dismissal is logged, so it binds the voters and later leaders too.

**Cost.** One command for each `session end`.

**Tests.** `SessionsTest.votersThatHearTheLeaderRenewNothingForAHostThatIsCutFromIt` and `aDismissalOutlastsItsLeader`.
