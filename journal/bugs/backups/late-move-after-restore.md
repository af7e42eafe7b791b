# A late move undid a restore, and a minted object lived in two clusters

**Found by** one of the backup, combinations and follow-up testers, all models.

**How it showed.** The answer to a prefetch waited in a paused host while the group was restored. It then installed the ruined
state beside the restored one, and both clusters granted the object.

**Cause.** A restore starts a minted id afresh and sweeps its other records. The receiver had no record yet, and installing
checked only that no restore was under way just then.

**Fix.** `EraFence`. Each search, collection and import notes its era, cannot begin in a closed group, and checks the era in the
turn in which it changes a record. Fetches, scouts and imports carry it to the holder, which checks it too. A prefetch's memory of
a first home lasts for its era. So the sweep need not wait for open calls any more.

**Not taken.** Making the sweep wait for open calls misses a restore of single ids.

**Cost.** Calls under way at a restore, an abandonment or a giving up are `UNAVAILABLE` once. One optional field.

**Tests.** `AcrossARestoreTest.aLateMoveBringsNoSecondObject`, and the seeds, where such answers are held across a restore
(`Latecomers`).
With the fence and the standbys' checks taken out, 8 of 75 seeds with backups fail; with them, none of 539. A first form played with
the run's own objects and found nothing in 104, as few of them were minted ids in the right cluster.
