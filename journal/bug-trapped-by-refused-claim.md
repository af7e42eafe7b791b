# A claim that was refused for want of a standby took its object out of service

**Found by** the moves tester, a model.

**How it showed.** Both standbys of a cluster were dark. Each object that it asked for left its healthy home, and could be neither
installed nor passed on.

**Cause.** The search checked its shard's rules before fetching, but not its standbys.

**Fix.** `SeatRecords.requireRoom` makes both checks, before any fetch or scout. An object that is fetched before both standbys
seem dark, or while both answer but cannot save, still waits for one of them.

**Cost.** None.

**Tests.** `TrapsTest.aClusterWithNoStandbyFetchesNothing`.
