# `--keep-older` makes traders `LOST` though it has their copies

**Open.** Found by a model tester, twice on real hosts.

**How it showed.** A snapshot of a caught atomic writes of three `survive: rack` objects. They finished, each first object moved to b, and a was put back. 22 of 32 partners were then `LOST`, as of "an atomic write whose first object was lost", though every first object was served. No command named them. An export has both states of each.

**Cause.** A kept part that is `sure` asks its decider, which forgot the ticket when the write finished. `Tickets.drop` cannot tell that from a decider that was lost and begun again, and puts the part in doubt.

| Tried, for a `sure` part whose decider answers without the ticket | Outcome in the simulator, where `axe, bow, cap` had become `bow, cap, axe` |
|---|---|
| Applying the part | Right if both partners were sure. If the snapshot has only one of them sure, the other undoes its part: `bow, cap, cap` |
| Undoing the part | `bow, bow, cap`, whether one was sure or both |

Both doubled an item where the present code doubles none, so neither was kept. The manual allows `--keep-older` to do that, but a decider that was lost and begun again gives the same answer, and there nothing may be doubled.

The tester proposed to apply the part only if the decider was never lost or put back. That was not built: the decider is such a one in the first row's failure.

**Not tried.** A part could list the write's other objects, and be applied once each is sure or has applied it. That needs a new field, a new step, and a record of the tickets that were applied.

**Tests.** `KeptTraderTest.soAreThoseThatWereOnlySureOfIt` is expected to fail. `noItemIsDoubledIfOnlyOneOfThemWasSure` refuses both attempts.
