# A change of primary can leave a grant that nobody was told of

**[Fixed since](stray-grant.md),** by dating claims, so that the two runs below differ. Found by the core tester, a model, nine times in storms. The grant does not make two owners: it is [cleared](../../../docs/wire.md#late-copies) as soon as anybody wants the object.

**Cause.** A record names only its last activation. Withdrawals, and the activations before that one, are in the memory of the primary's host. So take two runs: in one a claim is withdrawn, the primary changes and a late copy arrives; in the other the claim is only slow. The new primary has the same disk and gets the same bytes in both, and must grant in the second.

**Weighed, with no code written.** It seemed, wrongly, that any fix must make endings outlast the primary.

| Way | Why not |
|---|---|
| The last few endings in the record's head | Every write carries them. A name with no record here, as in each claim from afar, has no head; and a busy object pushes them out |
| Sending each ending to the shard's other hosts | About two more messages an activation in a large cluster, and a new member or a restart still lacks them |
| A highest ended request for each session | Request numbers need not rise, so it would refuse sound claims |

**Test.** `LateClaimTest.norByTheNextPrimary`.
