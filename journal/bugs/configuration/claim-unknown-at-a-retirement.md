# A claim ended `UNKNOWN` at a retirement, though it had been granted nothing

**Found by** `bin/test-upgrade`, which failed on one such call in two runs of three from 0.3.1. Both claims were for an object in another cluster. Each began under 0.2 s before its own cluster
learnt that it was retired, and within 30 ms of that cluster placing shards anew after a restart.

**Cause.** There are two, and it takes both. Attempts are not logged, so they are shown in the simulator only.

1. A planned move left attempts unanswered. The old primary kept a claim until the other cluster replied, while the routes named its successor at once. The client then gave the attempt up as unknown.
2. Nothing could settle that attempt at a retired cluster, which refused the repeat and the withdrawal alike. So the object of an unknown mint was never deleted either.

**Fix.**

1. A primary that steps down refuses the claims that are waiting for another cluster. The routes name no primary until its successor's term is open, so that those refusals arrive first. This helps clients of every release.
2. A retired cluster serves withdrawals. If one finds no grant, and the lease has revoked none, each client reports `NOT_JOINED`.

| Option | Why not |
|---|---|
| Report `NOT_JOINED` without asking | The first attempt may have created the object |
| A flag on the refusal that says "no attempt was granted" | The host would have to read its shard for every refused claim, or be told which are repeats |
| Excuse `UNKNOWN` in the script | That weakens the test |

**Cost.** Calls that are sent during a planned move of their shard may take one more hop, and each such move is two changes of the routes. After an unknown attempt, the answer waits for the withdrawal, up to the call's timeout.

**What remains** is a true `UNKNOWN`: the attempt was granted, or its class has standbys and the handover has ended. A client of 0.4.0 also says so after any unanswered attempt.

**Tests.** `ClaimAtARetirementTest`, and `saysThatItsClusterIsRetired…` in the conformance suite.
