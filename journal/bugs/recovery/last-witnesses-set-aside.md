# When half of the disks were slow, healthy hosts were set aside

**Found by** [running the scripted tests on other seeds](../../tests-on-other-seeds.md).

**How it showed.** With 12 disks of 24 taking 250 ms, 2 seeds of 20 set six or seven hosts aside, most of them healthy. It was first guessed that the earliest slow hosts were judged alone. But the verdicts came after 17 and 25 s.

**Cause.** The leader judges nobody while a third of the hosts are each accused by two others at once. Witnesses get used to a slow half, and then complain only now and then.
After 3 s of that the leader judged again. A witness that still accused six hosts was in more disputes than any of them, and so was taken for the one that was cut off.

**Fix.** A crowd begins as before. It now lasts for as long as that many of its own hosts are still accused, by anybody, once in 3 s (`Judge.crowded`).

| Tried | Seeds that failed |
|---|---|
| No change | 2 of 20 |
| A witness does not accuse a peer that is syncing, if a third of the others are slow | 30 of 30: the leader needs those complaints to see the crowd |
| Count those accused by two within 3 s | 1 of 40 |
| **Count those of the crowd that are accused by one** | 0 of 60 |

**Cost.** Slow hosts go unjudged for longer after a general slowness. One that shards are stuck on is excluded as before.

**Test.** `BusyClusterTest.whenHalfTheHostsAreSlowNoneIsReplaced`, on those two seeds, which another change of timing may blunt. Two tests that thinned the complaints out by force failed with the fix too,
so a crowd that nearly nobody reports is still not seen. It was not run on real hosts.
