# With archivers of two releases, a planned retirement made a false gap

**Fixed, unless some cluster had joined twice by the time that this one last joined. Found by** a model tester, twice on real hosts. It was never released.

**How it showed.** A cluster whose archiver still ran 0.4.0 was retired. The feed told of a gap with no end, and moments were refused until the next base.

**Cause.** An end in a file of 0.4.0 names no seat, so it may be that of an earlier stay. It did not count once a newer file had seen the cluster joined.

**Fix.** It counts if the cluster has had only one seat, and that series has seen it joined. Footers have only each cluster's latest seat, so the first is known if all lower seats are other clusters' latest.

**What is left.** Otherwise the gap is still told, and nothing is missing. Only clocks could say which stay has ended, and a wrong one would hide a real gap. Upgrade all archivers before a retirement.

**Tests.** `SoundnessTest.anOlderArchiversEndCounts…`, and `orTwo`, which is expected to fail.
