# A joint claim gave up at a failover, though it was told to wait or take

**Found by** a model tester. With one host of four silent, 9 of 24 logins by `activateTogether(TAKE)` failed within a second as `UNKNOWN`. A review expected the same of `claimDue`, and a second model tester showed it.

**Cause.** Both first claim with `FAIL`, and go on at `OWNED`. If an attempt went unanswered and its repeat met the owner, the verdict was `UNKNOWN`, which they took for a failure.

| Option | Outcome |
|---|---|
| Each compound call looks into the `UNKNOWN` | Not built. Two places in each library, and the unknown claim may have created the object |
| Claim again under a new number, as after `NOT_FOUND` | The review's choice. By reading it mends nothing alone: the claimant stays unsure, so the second `OWNED` is `UNKNOWN` too |
| **Withdraw the claim, and say `OWNED` once that shows it was never granted** | Kept. `NOT_JOINED` already went that way |

So a plain claim gains too. `STRANDED` goes the same way, as `claimDue` passes over that. It costs the withdrawal's round trip before the answer. If the withdrawal finds a grant, or a revocation was heard, the verdict is still `UNKNOWN`, which is true.

**Tests.** The conformance cases `goesOnWithAJointClaimWhoseRepeatMeetsAnOwner` and `passesOverADueObjectWhoseRepeatedClaimMeetsAnOwnerOrFindsItStranded`.
