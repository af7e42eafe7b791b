# A backup that was dated a day ahead could revive erased objects

**Found by** a model tester, from reading, and shown by a unit test. One try on real hosts ran out of time.

**Cause.** A backup from over a day after an erasure was believed to have a new object, whatever its mark. A wrong clock looks the same.

**Fix.** Such a restore is refused, as it already was within the day.

**Cost.** A successor that lacks the mark, as in another group, now always needs `--revive-erased`.

**Test.** `ErasuresTest.anObjectsFateIsSure…`.
