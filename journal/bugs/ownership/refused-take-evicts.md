# A take that was refused as `OVERLOADED` still evicted the owner

**Found by** a tester of the claims, a model, twice of two. With 256 claimants in line, a `take` was refused and repeated. The third try revoked the owner, and a mere waiter got the object.

**Cause.** A claim's first try pressed the owner before the line was asked for room.

**Fix.** A claim for which there is no room tries as `fail` does: it is granted a free object, and tells no owner.

**Cost.** Such a refusal waits for the backups' confirmation.

**Test.** `TakeTest.aTakeThatFindsTheLineFullEvictsNobody`.
