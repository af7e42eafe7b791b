# `--keep-older` serves objects that were erased since the snapshot

**Open.** **Found by** two testers, models, on five real clusters, in three runs.

Objects with `survive: rack` are snapshotted in one cluster and then erased, so that most directory keepers have their marks. That cluster is put back, and told `--keep-older`. All eight that were erased there are granted with their old states, and a later backup has them. Eight that were erased in another cluster stay away, unless that is abandoned too. Protected objects stay erased. With the snapshot taken after the erasures, none returns.

**Cause.** Only restores ask the directory for marks. Verification does not.

**Not yet tried.** Have verification drop a kept record whose epoch a mark covers.
