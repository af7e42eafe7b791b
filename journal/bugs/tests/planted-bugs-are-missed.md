# Sixteen planted bugs were no longer caught

A model ran all 235 [planted bugs](../../../experiments/planted-bugs/README.md) before release 0.3.1. The whole list had last been run on 0.3.0.

**How it showed.** At 22610c70, 15 of the 225 that named a test were `MISSED`. Seeds caught nine of the other ten (at 0833cb66 and 41eb2cc8), and 400 missed `any-one-disk-reopens-a-shard`.

**Cause.** Most often a fix had added a second guard, or had changed where a test's story leads. The test went on passing, so nobody saw that it no longer reached its rule.

**Fix.** No product code changed. Each test keeps the cases and assertions that it had.

| Planted | Why it was missed | Now |
|---|---|---|
| `disk-in-doubt-reopens-a-shard`, `doubt-ends-at-a-restart` | A mark showed the loss, so both disks dropped the replica and none was left to doubt | A case in which the marks are put back and no receipt arrives |
| `any-one-disk-reopens-a-shard` | It named no test | Names `RestartTest.theLaterOfTwoDisks…`, which already caught it |
| `no-room-for-saves-under-way`, `room-that-is-owed-counts-as-free` | [Loans](../overload/burst-passes-freedisk.md) keep the bound too | A case with one host on 0.3.0, where nothing is lent |
| `hint-is-followed-again-and-again` | The search still went round until it was refused, but the client's repeat started elsewhere and was answered | The fetches are counted |
| `one-stalled-sync-puts-off-elections` | The old leader stood at once, and its ballot was a fast sync | A case in which it dies |
| `new-duties-wait-for-an-older-sweep` | After the test's 30 s the standby had not begun to stand in | It waits until that sweep is stuck |
| `lateness-has-a-fixed-limit` | A host's own slow disk excuses its peers | A case in which all are late and the disks are fast |
| `vote-outlives-the-news-of-a-lists-end`, `closing-outlives-the-news-of-a-lists-end` | One keeper now speaks for a superseded list of two, so the leaver's empty sweep finished it again | Cases with three keepers, and with four of which one is silent |
| `purge-rests-on-a-check-made-before-a-commit` | Heirs believe the mark only of minted ids, and the test's objects had names | It has minted ones too |
| `parcel-is-sent-unmarked` | An heir tells its lender before it uses a record | Names `LostHeirTest.norIfItsSenderDidNotHear…` |
| `unknown-creation-is-repeated-short-handed` | `Custody.secureIfShort` comes first | The bug removes both guards. The test passes with either alone |
| `lost-hosts-saved-nothing` | Another cluster had heard of the later terms | A new test with a lone cluster, whose survivor was only cut off |
| `leavers-suffice-for-any-size` | Only a test in `core` caught it, and `run.py` runs those of `sim`. The scenario asked that the list not finish early, and with the bug it never finishes | It must finish once the fault is healed |

`disks-are-as-late-as-the-controller` went out of date meanwhile, and was fitted to the new code.

**A wrong guess.** The voters' receipts looked like the second guard for the disks in doubt. Dropping them changed nothing; printing what the disks reported showed that they had no replica.

**Test.** `run.py` showed for each of the 17 that its test fails with the bug and passes without.

**What is left.** No planted bug shows that `Grants.secured` is needed beside `Custody.secureIfShort`. CI does not run the list, so the same can happen again.

**Cost.** None in the product. The suite has nine more cases, of which the slowest took about 15 s on a busy machine.

## Again, before 0.4.0

| Planted | Why it was missed | Now |
|---|---|---|
| `reserve-leaves-out-grants` | Grants of small heads fitted in the room for a compaction, which echoes have made larger (from reading) | Cases with heads of 1 kB. With the bug the log takes 10.7 MB of a quota of 8.4 |
| `no-room-for-saves-under-way` | The case with a host on 0.3.0 went with the support for that release. Echoes were the first guess | A test of the store alone, whose disk something else fills to the bound. With the bug 5.9 MB stay free, of a bound of 10.5 |
| `reads-outlast-the-isolation-limit` | A cluster that has restarted serves nothing until its disks are confirmed | The operator says, truly, that they are current, and the read must still be refused |

## At 92300ecd

A run of all 315 missed seven. Three tests had been blunted by other fixes, and two were not yet aimed at their bugs; those five are caught again.
`leader-counts-its-own-pause` was missed because a pause of 5 s is within the grace that a stalled leader gives itself. A case of 30 s catches it.
`rebuilt-holder-ends-the-minute` was missed because a rebuilt cluster now stays closed for an hour anyway. Its rule matters after a wrong `--switched-off`, and a test with that word catches it.

## Before 0.4.1

A run of all 424 at 6065dbc2 missed 15. Six got a new or stricter test. Five were made to remove a second guard as well, which a review rejected: nothing then showed that the first was needed.
Those five are one edit each again, and they and the last four are caught. Each line still had an effect, and no product code changed.

| Planted | Why it was missed | Now |
|---|---|---|
| `pointer-outdates-its-object`, `any-word-makes-a-copy-older` | The object's own survey had begun 2 s before the pointer was committed, and met the old one | That survey's question is dropped until then |
| `renewal-is-given-up-after-a-second` | When every host lags, the voters can renew in the leader's place (from reading) | A test in which only the leader's answer is late, so that they abstain |
| `sweep-forgets-open-tickets`, `refused-sweep-is-dropped` | The shard's note of tickets outlasted the power cut, so the search for tickets found the letter and no sweep was needed | The test takes the note back first. The second guard is a bug of its own, `unfinished-sweep-is-dropped` |
| `logs-end-passes-for-a-milestone`, `milestone-before-standing` | A milestone's run shows the same | Both stories again on 0.4.0, whose milestones name no run |
| `envelopes-beside-an-older-host` | The client library holds the call back, by its lease's API level | A look past the library |
| `repeated-mint-calls-its-state-saved` | A dark standby does not countersign either | A repeat after the class was protected, whose record no standby has yet |

**A wrong guess.** For the mint, dropping only the copies caught nothing: a record that is marked as unconfirmed is sent again before any turn.

## Before 0.5.0

All 507 ran at 30c2d2c3, with `run.py`'s functions called for nine at a time. Tests caught 492, seeds caught 11, and the last four below were missed. None was out of date.
The first four had been missed by an earlier run of 111, and were mended before it. Each of the eight now fails its test, which passes without it. No product code changed.

| Planted | Why it was missed | Now |
|---|---|---|
| `cold-start-believes-the-quickest` | The test asked only whether the host grants, which takes standing too. And the witness objected before the first lease | The witness is 1.5 s late, and the host must stay in doubt of its disks |
| `host-vouches-for-a-shorter-log` | The voters' own evidence keeps the cluster closed (from reading) | The leader must also find that it is behind |
| `older-holder-finishes-its-list` | The standbys swept soon enough | `OlderHolderTest` stalls their sweeps |
| `unconfirmed-record-has-no-rival` | A kept record is now raised above the arrival (from reading) | Names a test of `KeptByOlderReleaseTest`, which already caught it |
| `logs-end-passes-for-a-milestone`, `milestone-before-standing` | Their cases moved from 0.4.0 to 0.4.1, whose milestones name a run | Both stories again, with the run taken out of each report |
| `disk-is-taken-at-its-word-for-the-version` | A cluster that was put back does not count even its own word | A cluster that missed a change and only restarted |
| `shipped-names-are-not-kept` | Shipped names now come by the page, past the line that it removed | It is planted on that path. The old edit is `parcel-of-rows-is-not-kept`, which makes 508 |
