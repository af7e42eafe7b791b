# A last save that the client refused left the object owned

**Found by** the clients tester, a model. `writeAndRelease` with one byte too many threw, and a waiter got `OWNED` after 15 s.

**Cause.** A refusal before the call started skipped the release.

**Fix.** Any such refusal of a last save or a delete queues a release.

**Cost.** None.

**Tests.** `LettingGoTest.aLastSaveThatIsTooLargeStillLetsGo` and `aDeleteBehindTooManyCallsStillLetsGo`.
