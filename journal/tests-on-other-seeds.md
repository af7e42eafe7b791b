# Scripted tests on other seeds

A scripted test runs on one seed, and any change to the code shifts its timing as a new seed would. Several tests failed after changes
that had nothing to do with them. So every scripted simulator test of 91c5c197 was run on other seeds, as `-Dsim.shift=N` does.
The counts are of the first 18 of 20 shifts; the last two failed no other test. All figures are from the simulator.

| Test | Shifts that failed | Cause | Outcome |
|---|---|---|---|
| `StoreModelTest.aCrashLeaves…` | 2 | [A compaction freed segments too soon](#a-compaction-freed-segments-too-soon) | Fixed |
| `MinuteToSaveTest.evenIfEach…` | Nearly all | `retired-restarts-evict` | Fixed apart from this; passes on 12 of 12 |
| `SickHostsTest.aSickHostIsMovedAside…` | Over half | [Three ways to a late verdict](#late-verdicts) | Fixed |
| `HungDiskTest.noHostAccusesItself…` | 2 | A primary took a batch that it had sent 25 ms before for one that was synced in 25 ms, and called its own disk stuck | Fixed |
| `SlowReplicasTest.savesGoOn…` | 1, and 8 of 20 with the store's echoes | [A third wait for the disk](#saves-on-very-slow-disks) | Fixed, [at last](#again-on-041) |
| `StarvedHostsTest`, the two with the longest stalls | 4 | [The client hangs up on stalled hosts](bugs/clients/client-hangs-up-on-stalls.md) | Fixed |
| `BusyClusterTest.whenHalf…` | 3 | [The last witnesses were blamed](bugs/recovery/last-witnesses-set-aside.md) | Fixed |
| `StoreDamageTest.noBadByteBelow…` | All | The damage was mended, and the record was right. The attempt to spoil the parity worked on one seed | It spoils more sectors than parity mends |
| `StoreDamageTest.damageIsNotTaken…NeverRested` | 7 | By reading, the carried parity reached the record | It was given more records with the echoes; passes on 12 of 12 |
| `StoreModelTest.afterDamage…` | 2 | It demanded that damage cost some replica, and none did | Changed with the echoes; passes on 12 of 12 |
| `RuinBesideALossTest`, two | 8 | The damaged cluster was a standby of the retired one. That handover did not end, so abandoning was refused | `Stage.where` picks other lists |
| `TrapsTest.aClusterWithNoStandby…` | 2 | No cluster had the standbys that it needs | `Stage.where` |
| `SplitOverARackTest.andIf…Torn` | 4 | None of eight power cuts tore a write | It goes on until one does |
| `SickAndDrainedTest` | 3 | Writes came once a second, in step with a stutter of 50 ms, so there was no verdict | They come every 1,007 ms |
| `StarvedHostsTest.aStarvedClusterKeeps…` | 2 | No peer was late within its minute | It goes on until one is |
| `RepairTest.lastCopiesAreRepaired…` | 1 | It read the status as shards dropped a leaving member. The two that were printed had four complete copies | It polls through the last second before the same deadline, so shards that open and then close again still fail it |
| `TripsTest.aLateScout…` | 1 | None of six free names was collected late | It has 24 |
| `UnknownToTheSurvivorTest.aChangeDuring…NotKnowOf` | 1 | It was expected to fail, and passed | Its bug was fixed apart from this |

## Again on 0.4.1

Each of the 240 classes of scripted tests at ab73a733 ran on one other seed. Those that failed, and those that were open, ran on more. One shift misses most tests that fail only now and then.

| Test | Shifts that failed | Cause | Afterwards |
|---|---|---|---|
| `SlowReplicasTest.savesGoOn…` | 1 of 60 | [One host was blamed when all disks slowed](bugs/storage/disks-stop-together.md) | 0 of 60 |
| `StoreSpaceTest.aFullStoreSaysSo…` | 7 of 16 | [A compaction took the reserve](bugs/storage/compaction-says-full.md) | 0 of 16 |
| `PartialCutTest.inACutBetween…` | 6 of 21 | Not traced here. It passes since replication goes around a lost route | 0 of 15 |
| `LostShardsTest.soDoThoseWhoseClocks…` | 13 of 16 | The simulator fired timers early after a clock had stood still, so the host seemed short of CPU. It now waits for the process's own clock. A longer wait in the test was a wrong guess, and failed on all 16 | 0 of 16 |
| `LodgedGrantTest.itOutlives…` | The one | It looked for `OWNED` in the message, which has that word only if an earlier attempt went unanswered. It now looks for the owner's name | 0 of 16 |
| `StarvedHostsTest.aStarvedClusterKeeps…`, `BusyClusterTest.whenHalf…` | 0 of 21 | | |

## A compaction freed segments too soon

A power cut may garble the whole first page of a write, with bytes that had synced before. The commit mark keeps a copy of that page. But a compaction
waited only for the log's sync before it let its old segments be written over. With nobody else asking for a mark, a cut could garble the page that ended the compaction,
and replay then needed segments that were gone. In the traced run the write that did it was a restart's own, which writes unmarked bytes again. An acknowledged record was then damaged, and refused.

The compaction now waits for a mark, which costs at most one more small write for each. `CompactionCrashTest` failed without that on 4 shifts of 4, and passes on 21.
The two failures at 91c5c197 were gaps in the log, as that test shows them; the trace is of a later commit.

## Late verdicts

| Case | Trace |
|---|---|
| A disk takes 40 ms | A verdict needed two late answers at each of two witnesses. At 500 calls a second, a witness's second batch left up to 0.2 s after its first |
| A host runs 5 ms in each 50 | The load kept step with the stutter. One witness saw 45 ms again and again, and the others only 10 ms |
| The leader stands still for 0.2 s | It woke after the voters' probes had run out, but before the first of them stood. Only its next stall was held against it |

A witness now reports one answer at four times the limit, and the leader's own probes supply the rest of the evidence (`SecondOpinion`). A voter tells a leader that it found it silent, and that leader sets itself aside.

| Case | Limit, ms | Before: over it, of 21 | Worst | After: median of 40 or 60 | Worst |
|---|---|---|---|---|---|
| Slow disk | 350 | 6 | 432 | 204 | 290 |
| Starved | 700 | 2 | 976 | 194 | 352 |
| The leader stalls | 400 | 2 | 1,308 | 236 | 286 |

With the final code, all nine cases hold on 20 shifts of 20. The probes alone left the last case over its limit in 7 of 40. The figures are from before these two corrections:

- A leader that set itself aside at once could be deposed before that was committed, and was then judged twice. It waits 25 ms.
- With several hosts probed at once, a healthy one was set aside in `NoisyHostsTest`. The guess is that probes of one witness shared a sync, and made it seem quick. With one at a time, eight shifts pass.

Two other rules were set beside the traces, and not built. Counting quiet witnesses toward a slow verdict misses the starved host. So does pairing two witnesses' late answers.
How often the probes convict a healthy host on real, noisy machines was not measured.

## Saves on very slow disks

With syncs of 0.6 to 2.4 s, a save takes 9.4 s at the median: two rounds of about three syncs. Its last question needs no disk, but waited for a sync whenever it shared
a batch with entries. It is now asked again after 0.2 s, by itself. Failures fell from 8 seeds of 20 to 3 of 60.

In two of those, the log's writes had grown past the 16 KiB that a mark could copy, so each round took four syncs. On 0.4.1 no seed of 60 failed that way, but with slower syncs saves still [outlast their client](../docs/known-issues.md).

## A removed voter that was still needed

Seed 190 left a cluster with no leader. The leader of four voters had begun to remove one. That one restarted, and learnt of it from the leader, whose disk was then wiped.
The other two had never seen the entry, and needed a third vote. The removed voter kept the longest log that it had been told of, and never voted again.
It now forgets the answers after 2 s, as a restart would. `UncommittedRemovalTest` failed without that on 3 seeds of 3.

## Still open

- With stalls of up to 1.4 s on every host and the leader's rack lost, an election once took 36 s. The leases that ran out had [another cause](bugs/clients/client-hangs-up-on-stalls.md).
  One cause is mended: MicroRaft counted a late pre-vote toward the next term, so a voter stood against the candidate that it had just elected. Over 100 seeds the longest election fell from 32 s to 18.
- With stalls of 1.5 s and no loss, `aStarvedClusterKeeps…` judged a host wrongly on 1 shift of 21. On 0.4.1 it passed on 21 of 21, but no change aimed at it.

None of these has a test that is expected to fail. On one seed it would pass at the next change of timing, and a search for a failing seed ran for three minutes without ending.
