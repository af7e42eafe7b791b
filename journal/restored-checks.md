# Checks that had been weakened, and what restoring them found

A review compared the tests of 0.4.0 with those of 0.3.1, and listed those that demanded less.

| Check | Now demands |
|---|---|
| The checker | A look shows the last acknowledged write or a later one. Traders also look at purses that others hold |
| `Market` | After a loss, only items that [may have been](../sim/src/main/java/io/tenure/sim/run/Whereabouts.java) in a lost purse may vanish, and every purse's history is still checked |
| `ConfigurationWatch`, `Referee` | No gap in the versions unless some controller was rebuilt |
| `LossWatch` | A loss is excused only along seats that some version made the heir of that class |
| `Disaster` | A calm run with a late `--unchanged` gets no `--keep-older` |
| `SeededRun` | In one seed of four, clients are not told the group's id |
| `RebuildTest` | Epochs rise across a restore too. One rebuild has neither word, and waits out its 66 minutes |
| `SickHostsTest` | Only the sick host's shards are copied |
| `RuinBesideAMoveTest` | Six carried states are salvaged after `--keep-older` |
| `HandoverTest` | At most 23 s from the retirement, beside the bounds from the darkness |
| `RosterTest` | Nobody is marked down when one of two voters pauses |
| The audit's `second-cluster-of-three` | While hosts that a rebuild left out still save, neither the survivors nor another cluster grant their objects |

One failed, and was [a bug](bugs/networks/pair-marks-leader-down.md). Seeds 1 to 300 passed with all of them.

The case in which an ignored witness runs on needed no restoring: `SecondClusterTest.aClusterWithVersionsThatWereDecidedAnew…` has it.
A second review read every test that the fixes of 0.4.1 had changed by then, and found two weaker. Both are mended, though the restore command's check of heaps has no test of its own, and `ColdStartTest` still copies no folder back. It also noted that one rebuild excuses every later gap in the versions.

Two wrong guesses went into the salvage test. A plain rebuild salvages nothing, since nothing is in doubt. After a give-up of the whole shard the objects are rightly `LOST`, since they may have arrived and been saved.

## A third review

| Changed since 0.4.0 | Verdict |
|---|---|
| Five planted bugs that removed two guards | Weaker. [Each is one edit again](bugs/tests/planted-bugs-are-missed.md#before-041) |
| `PutBackAmongOthersTest.aNearCluster…` | Its new fault had replaced the case in which the far cluster passes on what it heard. Both cases run |
| `LossWatch`, for heirs and minted ids | Stricter. It follows only some of the heirs that it did, and fewer deletes excuse a loss |
| `LossWatch`, for names | It excuses one more thing, [on purpose](bugs/rollbacks/tombstone-put-back-says-not-found.md): a deleted name among older copies. It also excused such a `LOST` from before the copies were kept, and no longer does (`LossWatchTest`) |
| `ErasureTest`, with `class apply --wait` | The wait was needed, since a new leader settles no version for a host's lease, as in 0.4.0. But no backup or erasure followed a change at once any more. It now waits only before the next change |

## A fourth review

It read the changes that followed, among them those to [tests that could fail now and then](tests-that-failed-now-and-then.md).

| Changed | Verdict |
|---|---|
| `HandshakesTest` | A little weaker: it no longer counts the kernel's time, and caught a third for a quarter in only 3 runs of 4. Undone, since the old test had never failed |
| `ReadBurstTest` | The same for a burst of under 10 s, and looser for a longer one, for which the old bound was wrong |
| `PutBackUnnoticedTest` | Two tests of a give-up that is now refused were replaced. Their successor demands that the handover ends, and checks four objects |
| `Host.close` | It hides only a `RejectedExecutionException`, and only once it has begun |
| The rest | As strict, or stricter |
