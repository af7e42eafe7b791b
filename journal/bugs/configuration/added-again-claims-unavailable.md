# Claims of old sessions ended `UNAVAILABLE` in a cluster that was added again

**Found by** `bin/test-upgrade` from 0.3.0, run by a model. It came of the fix for [added-again-refuses-claims](added-again-refuses-claims.md), and was never released.

**How it showed.** A cluster was retired, handed everything over, and was added again. 28 claims of its old sessions ended `UNAVAILABLE`. Each was granted in a new session within 2.5 s, and no answer was wrong.

**Cause.** `OlderSessions` dismissed such a session, but said `SESSION_EXPIRED` only once it had ended, since a client then drops all that it holds. So the client repeated the claim until its next renewal.
But this session holds nothing: a retired seat's lists finish only when all its objects are with the heir.

**Fix.** Its claim is told `SESSION_EXPIRED` as soon as the dismissal stands. From then on it can neither renew, claim nor save. A session from before a give-up may still own objects, and is answered as before.

| Not taken | Why |
|---|---|
| End the session, and not just dismiss it | That frees its objects at once, so the promise of one owner would rest on the handover's marks too |
| Hold the claim until the client has closed the session | It could outlast the client's attempt, and end `UNKNOWN` |
| Excuse `UNAVAILABLE` in the script | The wait was real, and needless |

**Cost.** None.

**Test.** `AddedAgainTest.onceAllIsHandedOverAClaimEndsIt`, which failed before. It used to demand the `UNAVAILABLE`.
