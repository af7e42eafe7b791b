# A rebuild gave an acknowledged version's number to another

**Found by** a model that checked the limits in the docs against the promises.

**How it showed.** In a group of one, a class was changed while one host was off, and version 2 was settled. The other hosts were destroyed. After the rebuild, version 2 was "rebuild a".

**Cause.** With nobody left who remembered the vote, the rebuild took the next number. The same holds in any group whose voters have all been rebuilt, or are passed over with `--ignore-silent`.

| Option | Verdict |
|---|---|
| Refuse the rebuild | No way out for the operator who says truthfully that something was changed |
| Ask for the last number | The only place where it was written is gone |
| Skip a fixed amount | Two rebuilds from disks of one day, each unaware of the other, take the same number |
| Skip only in the change that records the rebuild | Any other cluster's change can come first |
| Skip to the clock's seconds, and by a million at least, in whichever change comes next | Chosen |

**Fix.** A cluster whose rebuild has no `--unchanged`, and is not yet on record, says in each survey that it may have forgotten votes. A change skips unless half of the joined clusters answer and have not, as any half meets every majority.
The vote is still for the place after its base. The configuration lists each gap, so a host that has a skipped version knows that it is on another history, and stops.

**Cost.** Version numbers of ten digits after such a rebuild. Release 0.3.1 cannot vote for them, so the change is refused until the joined clusters that answer are upgraded.

**What is left.** The forgotten changes stay forgotten, and so do the eras that they began. A vote that was open meanwhile is [another bug](../configuration/losing-vote-finished.md).

**Tests.** `ForgottenVotesTest.itsNumberIsSkipped…`, `SecondClusterTest.aClusterWithVersions…`, and `CONFIGURATION_NEVER_FORKS`, which no longer forgets the numbers that destroyed hosts had.
