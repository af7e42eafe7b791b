# A host exited when a shard left it during a search for tickets

**Found by** a model tester, on real hosts under load, in [a fix for 0.4.1](../letters/waiting-letters-stop-the-mail.md).

**How it showed.** The host ended on an uncaught refusal, "shard 2.0 is changing its primary".

**Cause.** `TicketSearch` kept its searches by `ServedShard.primary()`, which throws once the shard has left. It called that in listeners and a timer, where nothing catches a refusal.

**Fix.** It keeps them by the `ServedShard` itself. That costs nothing.

**Test.** `LongWaitsTest.andSoTheyDoIfTheirShardsChangePrimariesMeanwhile`.
