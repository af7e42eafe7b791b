# Making the seeds' judges strict again

**Problem.** [A second reader](trying-callers-and-networks.md#what-a-second-reader-found-weaker) found six checks that had become weaker, and the checker [failed sound seeds](disasters-beside-outages.md) after `--keep-older`. Other fixes are judged by these. A tester, a model, mended them and wrote no product code.

## What `--keep-older` may undo

In a seed's disaster one rack has every write. So an older state is right in one case only: the object left while that rack was away, its receiver was lost, and the operator then gave the word. That is seed 993117.

| Option | Outcome |
|---|---|
| Allow any older state in a later era, once the word is given | Not built. It would excuse a rebuild that loses the cluster's own writes |
| Take the undone calls out of the history | Not built. They would go unjudged, or need a second pass |
| **The checker asks the simulator about each call that would be undone** (`OlderCopies`) | Kept. Only whole tenancies go, each in a seat that was lost before the word. The state that is shown must have been at the rebuilt cluster, and its grant must begin an era |

Seed 993117 passes at 49efd558 with only this change. `LossWatchTest` has the story, and the same loss in the rebuilt cluster itself, which must fail.

An [update](../docs/transfers.md#updates) names no seat, and at first any word excused any update. It is now placed at the last grant before it, or at a seat that asked for the object in between.

A tombstone excuses a `LOST` only in the seat of the delete, or one that asked before the rebuild was recorded. No test has a seat that asks later.

## The attendant

It asked the product who is a witness, and spoke as soon as too few had a leader. So a witness that wrongly declined, or was a second late, cost only a word that nobody counted.

`HeardReports` now tells a witness by the packets: one process has answered the cluster's reports for two renewals. The product's word can add a witness, but not take one away. The attendant waits 5 s for one that has not rebooted. The planted bug `witness-forgets-whom-it-follows` is caught by `AttendantTest`. Of 52 seeds with a cluster's power cut, 18 needed the word and none failed.

## The rule for stored pointers

`UncommittedHeirTest` needs a pointer that only 0.4.1 makes. The test now takes the `unconfirmed` mark out of the survey's answers, through `SimNetwork.rewrite`. The three planted bugs were missed three times before all were caught:

1. The answers travelled in a bundle, which the edit passed over.
2. The test dropped every reading of a standby. One from before the rebuild then failed the survey, and the pointer stayed as it was.
3. In the third story a sound standby made up for the older copies, as it [has since 0.5.0](newest-copy-wins.md). That standby now keeps older copies too.

The test used to wait for any pointer. It now demands an inferred one, so it fails if it stops reaching the rule.

## The rest

- No seed that swaps addresses, clones a host or has a stranger runs as if with TLS, so all of those deliver packets to wrong hosts again. No seed has both any more.
- `PutBackEraTest` puts a lone cluster back twice, and only the archive knows the era between.
- The changes to `RandomFaultsTest`, `KeptMintTest` and `VisitTest` were read, and demand all that the manual promises.
- Still untested: a doubted grant's notice that is lost in a failover, and a machine that is restored with its memory.

## False alarms

A sweep of 954 seeds with a disaster, at 3294675f, had two failures. Both pass there with these changes.

| Seed | Cause | Change |
|---|---|---|
| 1167376 | A slow boot outlived the healing, and started a host that the disaster had destroyed | No boot comes after healing |
| 1172293 | A term was decided 12 ms before the surviving rack left, and opened without it. Other clusters heard of it, so the class stayed in doubt, as the manual says | The operator may keep older copies of just those classes that had a term to open |

The first guess for 1172293 was a replica on its way between two survivors. Printing why each class was doubted showed the witnesses instead.

`SeatWatch` could be the first to read a flipped bit, and took the refusal for a crash. It now passes over that shard, in runs with corruption only. The seed that showed this was on another branch, and was not replayed.
