# Erasures took minutes, and some never finished

**Found by** a model tester, as a lead: under load and faults they took 68 to 123 s. That was the sum of several runs, each with `--timeout 25s`.

It was traced on nine real hosts under the same load, with kills, pauses and retirements, and with hosts that said which record they still had.

| What an erasure met | Outcome |
|---|---|
| The host of `--host` restarted during the wait, and the command failed at once | **Fixed.** It waits for that host as for any other. It also checks that the host is still in its group |
| A host searched a whole shard for each name, at 4% of its thread when busy | It searches each shard once. This was found by reading, and not timed |
| A state that was carried for another cluster, or a finished list's copy | By design, each goes within about 30 s. The command now says whether a state is kept for an archiver, a backup or another cluster |
| A sweep whose removals were refused, as by a full log, was repeated only after an hour | It is repeated in 30 s. This was found by reading |
| Some host was down for nearly all of the run | As promised, it waits for every disk. In the tester's run that never finished, a cluster lacked a host from then on |

The first erasure after the faults had stopped took 45 s.

**Not taken.** A host that restarts rewrites its log again. The command could remember that it was done, but knows it only by an address, which may pass to a host that is not.

**Test.** `ErasureTest.namesFromAWindowsList…` restarts that host. `RefusedSweepTest` fills a log.
