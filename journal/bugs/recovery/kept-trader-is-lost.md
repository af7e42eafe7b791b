# `--keep-older` made traders `LOST` though it had their copies

Found by a model tester, twice on real hosts.

**How it showed.** A snapshot of a caught atomic writes of three `survive: rack` objects. They finished, each first object moved to b, and a was put back. 22 of 32 partners were then `LOST`, as of "an atomic write whose first object was lost", though every first object was served. No command named them. An export has both states of each.

**Cause.** A kept part that is `sure` asks its decider, which forgot the ticket when the write finished. `Tickets.drop` cannot tell that from a decider that was lost and begun again, and puts the part in doubt.

| Tried, for a `sure` part whose decider answers without the ticket | Outcome in the simulator, where `axe, bow, cap` had become `bow, cap, axe` |
|---|---|
| Applying the part | Right if both partners were sure. If the snapshot has only one of them sure, the other undoes its part: `bow, cap, cap` |
| Undoing the part | `bow, bow, cap`, whether one was sure or both |

Both doubled an item where the present code doubles none, so neither was kept. The manual allows `--keep-older` to do that, but a decider that was lost and begun again gives the same answer, and there nothing may be doubled.

The tester proposed to apply the part only if the decider was never lost or put back. That was not built: the decider is such a one in the first row's failure.

Both went wrong because each part decided alone.

## The fix

Each part of a write of three or more has its siblings' names, its era, and the version that the write gives the decider. If the decider lacks the ticket and an era has begun since:

| The part | Does |
|---|---|
| Is not sure | Asks every sibling. It becomes sure if any is, and else drops the write |
| Is sure | Makes every sibling sure, and then applies the write |
| Is sure, and the decider has an earlier version than the write's | Is in doubt, as before. The decider may have its old items |

A part that is sure stays so until all are, so one that hears "no" from all will never meet a sure one. Only the old decider could upset that, and the era shuts it out: a sibling pins its shard's configuration before it answers. No record of applied tickets is needed, though this entry once expected one.

| Not taken | Why |
|---|---|
| Asking the siblings after every "no", with no era | A write is mostly dropped because a sibling was out of reach, and the others would then wait for that one |
| Applying only if the decider is served, and leaving a lost one's parts as before | The answer changes with time: lost, begun again, saved past the version. One part would undo the write early, and another apply it late |
| Siblings in backups and exports | An era means nothing in another group, and 0.4.1 refuses a line with a field that it does not know. Restored parts keep the old rule |

**What else changes.** If the decider is lost, the others now all apply or all undo the write, and none is `LOST`. But beside a decider that went back, a part that was not sure is now in doubt with its sibling, where it used to be served as it was.

**Cost.** Up to six names in each prepared part, for as long as it is prepared. A write of two has none, and no write has another step unless an era begins under it.

**On real hosts,** a snapshot was taken amid 60 staggered trades on a disk that syncs in 60 ms, and the steps above followed. One run each:

| | Whole | From before the write in both partners | Objects `LOST` |
|---|---|---|---|
| 0.4.1 | 42 | 11 | 14 |
| With the fix | 50 | 10 | 0 |

The first test of the siblings' questions passed with them removed. Its two parts shared a shard and so a host, and it catches that now that they are in two clusters.

**Tests.** `KeptTraderTest`, and `AtomicWriteTest.ifTheDeciderIsLost…`, `partsAreInDoubt…` and `besideTheLastRelease…`.
