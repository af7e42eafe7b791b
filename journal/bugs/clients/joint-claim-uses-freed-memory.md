# A rival login corrupted the heap of a game server on the native library

**Found by** a model tester, on real hosts of 0.5.0. A joint claim held a player's inventory and waited for the wallet, and another login took the inventory. After 20 such logins the process aborted with `corrupted double-linked list`, in 4 runs of 4.

**Cause.** A member of a joint claim has no handle in the game yet, so only its slot and the claim own its `Holding`. `Holding::lose` ran the claim's listener, which let go of both shares, and then went on in the freed object. The end of the session or of the standing did the same.

| Option | Outcome |
|---|---|
| The slot copies its pointer before each call | Not built. It has about ten such calls, and the next caller would have to know too |
| **Each method that runs a listener holds a share of its object** | Kept. One reference count for each notice, and none for a save |

**Tests.** The native `JointClaims.*` lose a member in each of four ways, and run 200 seeds of rival logins. All five met the use after free before the fix. `native/check` runs them under AddressSanitizer, as it does the conformance case `failsAJointClaimThatLosesAMemberWhileItWaits`.
