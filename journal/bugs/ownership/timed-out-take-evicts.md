# A `take` that was timed out with `completeOnTimeout` still evicted the owner

**Found by** the clients tester, a model. The claimant had gone after 0.5 s, and the owner lost its object for nobody. A `wait` would go on saying `wanted`.

**Cause.** `Tenure.activateAsync` guessed from the future's outcome whether the application had given up: any failure but a `TenureException`. A normal completion looked like a grant.

**Fix.** It notes whether the client itself answered. A future that ends in any other way withdraws the claim.

**Cost.** Two small objects for each activation.

**Test.** `SocketTest.aTakeThatTheApplicationEndsInAnyWayIsWithdrawn`.
