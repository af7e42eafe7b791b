# A rebuild asks two questions

**The problem.** A rebuild guessed at two facts. One is whether hosts, tags or rules changed while its survivors were away. The other is whether the lost hosts are off.
For each there are two runs that leave every reachable disk the same, and need opposite answers. Guessing gave four bugs:
[older states in a lone cluster](bugs/recovery/rebuild-without-witness.md), [older states after a cut](bugs/recovery/rebuild-believes-cut-off-witness.md),
[needless refusals](bugs/recovery/rebuild-doubts-sound-survivors.md) and [two owners](bugs/rollbacks/K9-second-cluster.md). Only people add hosts, change rules and switch machines off, so people can know both.

## Was anything changed?

| Option | Verdict |
|---|---|
| Witnesses vouch if they have kept track without a break | Built, and mended twice. A cut still looks like the loss. It took about 150 lines, a commit whenever a cluster went dark, and a call for each renewal of a retired cluster |
| Always doubt, with `--keep-older` as the way out | Not built. It would be typed every time, and would then also override the warnings that are real |
| No save on a new host, rack or rule until the absent rack is back or declared lost | Not built. It blocks the very remedies for a lost rack |
| Doubt unless the operator says `--unchanged` | Chosen. Ordinary running pays nothing |

What the other clusters have heard, and what the lost hosts could have met by themselves, still overrule the word. So a wrong word does harm only where the old guess did, or in a case where it refused.

**The word may come late.** If it could come only with `--rebuild`, an operator who forgot it, or had to ask a colleague, would be left with `--keep-older`. So the record of a rebuild lists the classes that
rest on the word alone, and a later change takes them out of doubt. Two traps came with that.

- A word must not reach back to an earlier rebuild, of which it may be false, nor do so when the command is repeated. It is about the last rebuild that lost disks. A gathering loses none, and does not get in its way.
- A give-up ends a doubt in the shard map, but left it in the record, where it outlived a word about the next rebuild. Each rebuild therefore drops the doubts that have ended.

**A shard whose members all survive** was always opened, as the lost hosts could take it over only through a member. But they can also declare the member lost and give the shard up, and in a lone cluster nobody remembers that.
Such a shard waits for the word too, wherever [versions may be forgotten](bugs/recovery/rebuild-reuses-version.md).

## Are they off?

| Option | Verdict |
|---|---|
| Always wait for `standing` and `isolation-limit` | 66 minutes of outage after every true loss, and no help in a group of one or two |
| Always demand the word | The least code. But an operator who cannot reach the site would have to lie |
| The word, or else the wait, or else a refusal | Chosen |

**Wrong guess.** That from three clusters on, the wait can count from the record of the rebuild, as that of `abandon` does. Standing needs half of the clusters and a version needs a majority, which meet only if each cluster has one vote.
Here it has two: the rebuilt controller votes while the lost hosts still back themselves. In a group of four, they and one cluster that is cut off with them keep their standing for ever.
So the rebuild is recorded, and the wait begins, only when the clusters that lack the present version are too few to back them (`Seats.couldStand`). A group of one or two is the case in which they need no backer.

## Cost

- Every rebuild that loses a disk takes two more options, and scripts must give them.
- The survivors must all run 0.4.0, since 0.3.1 would ignore the words. A cluster of 0.4.0 tells one of 0.3.1 that it cannot vouch, so that one errs toward doubt.
- The wait is timed by the leader, so a new leader begins it again.

**Tests.** `UnknownToTheSurvivorTest`, `SecondClusterTest`, and the `disaster` seeds, a quarter of which give the word late.
