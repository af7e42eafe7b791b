# A group that was put back used an era again

**Found by** a model tester, on real hosts.

**How it showed.** A whole group was put back to before a restore. Its grants then had lower epochs than before, so the feed's reader dropped later saves, and a moment lacked a live player.

**Cause.** `--put-back` began the era after the snapshot's, which the forgotten restore had used.

**Fix.** A group that is put back whole skips 16 eras more. Each cluster skips its share, since none can tell whether the others will be put back, and any one that is not knows the true era.

**Cost.** A lone cluster's put-back uses 17 of the 511 eras, and that of one cluster in fourteen uses three. None skips more than a quarter of those that are left.

**What is left.** More than 16 eras since the snapshot, and a snapshot that is put back twice with work in between. The disks, messages and words are the same both times.
Only a clock or chance could differ, and nine bits can hold neither.

**Tried.** Skipping four more eras for each doubling of the last configuration's age in minutes, so that a later put-back lands higher. In the simulator, a lone cluster began these:

| Age in hours | 1 | 2 | 24 | 25 | 48 | 168 | 169 | 192 |
|---|---|---|---|---|---|---|---|---|
| Era | 40 | 44 | 58 | 59 | 62 | 70 | 70 | 70 |

After a week, put-backs a day apart still share an era, and each uses 70 of the 511. It was not kept.

**Tests.** `PutBackUnnoticedTest.noEraThatWasBegunSince…`. `evenIfTheSnapshotWasPutBackBefore` is expected to fail.

## In 0.5.0

No guess can work, as the disks are the same both times, so the skip is gone. `--put-back` is refused unless [witnesses](../../cold-starts.md) that were not put back answer, and then their configuration has the era.
Otherwise it needs `--archive`, whose files name their eras, or `--above-era`, as etcd's restore has `--bump-revision`. A put-back now uses one era for each cluster, from 17 for a lone one.

A cluster that is open does not count its witnesses here. After a wrong `--current` in a whole group they would all vouch, for what they had heard since.
Our first version threw away the answer of a witness that remembered later work, and so asked for the era in just the case where it was best known. Its test found that.

**What is left.** A number that is too low, or an archive that had not yet seen the last era.

**Tests.** `PutBackUnnoticedTest.noEraThatWasBegunSince…` and `theOperatorIsAskedForTheEra…`. `audit/reboots.py put_back` puts one snapshot back twice on real hosts.
