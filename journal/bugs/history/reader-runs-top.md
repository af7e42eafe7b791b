# A reader could run `top`, and a limited certificate could erase

**Found by** a model tester. The manual gives neither role those calls.

**Cause.** `/v1/top` and `/v1/history` took the reader's role. `LimitedGateway` did not look at a delete's `erase`, which
puts the object beyond every restore.

**Fix.** Both routes need an operator, and a limited certificate's erasure is `FORBIDDEN`.

**Test.** `TlsTest.eachRoleHasItsOwnRoutes` and `aLimitedOwnerMayDeleteButNotErase`.
