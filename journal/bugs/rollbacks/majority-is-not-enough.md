# After a power cut, a majority of the voters did not reopen

**Found by** a review of the project's records.

**How it showed.** Two hosts of three came back, and elected no leader. The only way on was a rebuild.

**Cause.** A restarted voter waits for a majority of the others, in case its own disk is old.

**Fix.** `cluster recover --resume-without h3` ends that wait, and `status` names it. The word must name just the voters that are awaited. It lives in memory, needs a majority, and does not cover a log that was cut short.

| Option | Why not |
|---|---|
| Go on by itself after a while | With one old disk, the two would forget what it and the third had committed |
| `--current` | It also waives the check against other clusters |

**Cost.** It still takes a person.

**Test.** `ClusterCommandTest.twoHostsOfThreeReopen…`, on real hosts. `AbsentVoterTest.theOtherTwoReopen` asks for that with no person, and is expected to fail.
