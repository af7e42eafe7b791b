# What a tester found in 0.5.0's directory, loops, updates and loss fixes

A tester, a model that wrote none of the product's code, used real hosts through the users' interfaces, on three or four cores of a busy machine. Each trial ran once. **None lost data or gave a wrong answer.** Each is now a part of [the audit](../audit/README.md) or of [its record](../audit/record/README.md).

The parts for the loss fixes were not run on a build from before those fixes, so it is not shown that they would have caught the bugs.

## What held

| Part | Commit | Trial |
|---|---|---|
| `repeated-erasures` | 07e9a42a | 72 names are erased and made again in six ways, here and in another cluster. The first caller repeats its call at once, after every host has restarted, and after a handover. Every later object is spared |
| `kept-erasures` | 07e9a42a | 36 objects are erased in three clusters after a snapshot, which is put back, and one cluster is abandoned. None returns. Those made again outlive a second `--keep-older` |
| `kept-arrivals` | 07e9a42a | 12 states that their sender still carries wait after a third cluster's abandonment, and are served after the second word |
| `directory --older` | Pages, just before 074735d6 | About 7,400 names, through an upgrade from 0.4.1, power cuts with torn writes while rows are packed, an addition and a retirement. All are found from the newcomer, none is made again, and 60 erased ones stay out of a restore |
| `damaged-directory` | The same | Pages are damaged in two keepers of three, and given up. All 4,902 names are found, before and after |
| `stranded-untold`, also `--older` | The same | 80 objects leave for a cluster that can tell no other keeper, and then restarts. None is called `STRANDED` |
| `together` | 57f3ed35 | Four Java servers in three clusters vie for overlapping sets, with kills and pauses. None deadlocks, and nothing is left held |
| `overload` | 6b2d286b | 30,000 claims a second are offered to four hosts, with no quota of claims. 9,234 are granted, and a Java owner keeps its 100 objects. That is three times the greatest load, not ten |
| `redealing` | 6b2d286b | All three hosts change their number of loops at once, and lose power 12 times, 7 of them in mid-deal. All 1,600 objects are kept. After each round `history erase` leaves none of 24 states in any file |
| Record, `losses` | 6b2d286b | 33,792 calls and 307 updates, with a put-back, a give-up and an abandonment |
| Record, `storm --older` | 6209e47a | 58,541 calls while ten hosts of 0.4.1 are upgraded amid the faults, with a rebuild and a restore |
| Record, `plain --older` | a8f91f4e | 55,099 calls on the quick path, with an upgrade, a class that becomes protected, and 135 updates |
| Record, `storm` | 07f5a1e1 | 57,069 calls and 1,046 updates. Each start gives a host one to three loops, and logs were dealt anew 16 times |
| Record, `large` | 6b2d286b | 37,810 calls on 48 hosts, with a rack unplugged, a wipe and a lodged grant. It had 48 shards, too few for cells of five |

## Alarms that were the tester's own

| Alarm | Cause |
|---|---|
| Shards stayed lost after a second `--keep-older` | The script gave the word before the second rebuild was recorded. The command then succeeds, for the first rebuild, and says nothing of the second. The manual says to wait for `status` |
| A cluster never became whole after a rebuild in mid-upgrade | Its only survivor ran 0.5.0, so the cluster had moved on, and refused replacements of 0.4.1 with a clear message |
| The feed had four lines of updates that were not saved | They were. The judge let a refused repeat from after a restore stand for the first attempt |
| The handover of `large` never ended | There was none. With two clusters, `status` rightly calls the protected class unprotected |
| A damaged keeper waited for `--current` | The script had damaged the controller's log too |

## What the second reading found

Every test that was changed since c30503c9 was read. Two were weaker, and their authors restored them as expected failures:

- `NoisyHostsTest` had dropped the only test of the known issue `busy-spell-sets-aside`.
- `WorkSchedulerTest` had replaced saves within 150 ms, at 2.5 times the greatest load, by 3 s at ten times. The first no longer holds, and is now the known issue `saves-wait-in-overload`. A bound on a large handover had gone with `TimetableTest`, and is back.

`CopyingUnderLoadTest` now lets a copy beside an overload take 50 times as long as at ease, where it allowed 15. `QuickPathTest` no longer compares how many calls could have been quick.

## Not tried

A backup beside an excluded host; `activateTogether` in C, C++ and C#; a large cluster's upgrade into cells; a client's two sessions after its cluster is added back; a losing configuration vote.
