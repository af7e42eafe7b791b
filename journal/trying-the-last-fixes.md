# A tester's trials of 0.5.0's last changes, and the record before its release

A tester, a model that wrote none of the product's code, used real hosts through the users' interfaces, on two to four cores of a busy machine. Each trial ran once, unless it says otherwise.

## Two known bugs, staged on real hosts

Until then only the simulator had shown them. The control of each is its fix: neither ran with its trigger left out.

| Part of [the audit](../audit/README.md) | Before the fix | After |
|---|---|---|
| `uncopied-grants`: [an update repeats an epoch](bugs/ownership/update-repeats-epoch.md) | All 16 first updates had the dark cluster's epoch, at 61bd9b00. The record's `plain` had met it by chance, in 1 update of 697, after a plain dark retirement | None, on three seeds, and when 0.4.1 had collected the objects |
| `inherited-arrivals --older`: [what 0.4.1 kept loses to an arrival](bugs/recovery/letter-ties-with-arrival.md) | All 5 acknowledged posts were lost, at 48232bbc | None of 20 posts and writes, at af585f84 |

**Staging an arrival that no standby has.** Cutting the receiver from its standbys first does not work, and nor does pausing them: all 16 claims were refused, since the standbys must hear that an object is asked for. So the sender is paused, the claims are sent, the standbys go half a second later, and the sender goes on.

**Not staged.** [A look that says `NOT_FOUND` beside a move](bugs/recovery/stale-blank-is-not-found.md). Two clusters were put back and gave up everything, and a third started 60 names anew amid 1,920 looks from afar. Every answer was `LOST` or the object, before the fix as after. Presumably the directory named the old home. The script was dropped.

## What held

| Mechanism | Trial |
|---|---|
| [The throttle that lapses](repair-in-cells.md) | `long-repair`: all three hosts of a shard of 800 MiB were destroyed in turn, among 30 and under saves and deletes. Two copies had reached 122 and 148 MiB a second when their receiver or source was killed. The third was at 26 when its source was paused. Every object was right |
| [Longer rests](longer-rests.md), [the handover's share](handover-that-ends.md), [planning](planning-off-the-leases-thread.md) | The record's new part `strain`: ten retirements of five kinds with 24,000 idle objects, beside spinning processes, failing racks and throttled repairs. No host reports its rests or shares, so it is not shown how far they grew |
| [Patience with stalls](waiting-out-stalls.md), [bounded complaints](bugs/hosts/killed-rack-costs-leases.md) | The new part `racks`: among 48 hosts a rack stalls for 0.1 to 1.5 s at a time, goes silent, dies or is cut off. It judges answers and evictions, and not how soon verdicts come |
| A restore's due times | `due-restores`, and the restores of `storm`, `plain` and `strain` |
| The Java client's rarer search for patches | 67,796 saves in spells of like and unlike states, up to three queued at once, beside 14 kills and pauses. At least 21,617 went as patches. Each of 5,204 grants had the last save's bytes. The part `java` held too |

## The record

| Code | Every rule held | A rule broke |
|---|---|---|
| 61bd9b00 | `large`, `clocks`, `strain`, and `storm` upgraded from 0.4.1 | `plain`: the repeated epoch |
| 48232bbc | `racks` | |
| d94404c1 | All but `cells`, which did not run: 289,000 calls | |
| That of 1d072fcf | `storm`, `clocks`, `plain`; and the audit's `inherited-arrivals --older` | `losses`: one object's letters and due time [waited for a claim](bugs/recovery/given-up-move-needs-a-claim.md). Three scripts did not repeat that |

The other parts had not ended on the last code when this was written. Wrong answers were planted only in the first two rows' records.

Its judge has a rule for each of the brief's five promises and the sixth's evictions, and for transfers, due times, updates, history, erasure, backups and restores. [Its page](../audit/record/README.md) lists what it leaves out. Three things were wrong with it:

- A plant dropped a change from the feed even in parts that have none. It was then missed, so a run with such a part could not exit 0.
- It counted the hosts that have a save, and not their racks. Where a rack has several hosts, that did not check the rule.
- It took an update's epoch to be its tag's plus one. It now foretells the skipped number too, and holds each answer to that.

## The tests that changed since 0.4.1

| Test | Verdict |
|---|---|
| `PutBackUnnoticedTest` | Its stories went to `NewestCopyTest`, many with newer states demanded. One no longer waited for its handover to end. **Restored.** It ends only after a second `--keep-older`, which the old story also gave |
| The audit's judge, on closed classes | Any closing excused any `INVALID` meanwhile, and the return of any earlier letter. **Narrowed** to the class, the time and the calls that the manual names, with tests |
| The same, on skipped versions | As strict, but for a jump of a million, which it does not tie to a rebuild |
| `RulesInAnUpgradeTest`, `OlderSpareTest`, and a story each in `OlderReleasesTest`, `PlacesTest` and `NamesakesTest` | They pinned running beside releases before 0.4.1. `OlderReleasesTest` shows that each of those is refused |
| `TimetableTest` | It pinned a deleted mechanism. `WorkSchedulerTest` has the handover that ends within the owners' minute |
| `SoundnessTest` | Two expected failures now pass in `FeedOrderTest`. A moment's clocks and a cursor on a pipe became refusals, each with a test |
| The rest of `PlacesTest` and `NamesakesTest` | Stricter: three expected failures now pass |
| `UncommittedHeirTest` | The same demands, with 0.4.1's pointer staged by the test |
| `RestsTest`, `LoadCommandTest` | They follow intended changes: rests last 10 s longer, and `--read-back` checks an import |
| `LossWatch`, `Attendant` | They excuse only what `--keep-older` and a reboot are documented to cost. The attendant still hides a witness that is over 5 s late |
