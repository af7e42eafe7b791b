# What testers found in 0.5.0's callers, deployment and networks

Two testers, models that wrote none of the code, used real hosts through the users' interfaces. They tried 7c2fae18, fdd40855 and f6887e7f, which lack a few later fixes. Each trial ran once unless it says otherwise. [Another tester](trying-the-loss-fixes.md) tried the other fixes for lost data.

## What held

| Trial | Result |
|---|---|
| Ten TLS hosts of 0.4.1 are upgraded under load, and their certificates reissued while one is added and one killed | 65,898 calls checked, and no eviction. Unbound and other hosts' certificates are then refused |
| 774 erasures beside kills, a cut, retirements, moves, letters and late copies, and then a restore | No wrong answer |
| 350 atomic writes of three to five objects, caught by put-backs and abandonments | The objects that stayed agree, and none is `LOST` |
| A class that excludes a host, through kills, pauses, a cut and a retirement | It stays available, and only a backup sends states through that host |
| From the manual alone: a group from one file, edited while a game saves; 14 bad edits, Windows files, a killed run, two operators, a dark cluster, too many removals | All 745 objects keep their saves. A disk that was slowed unseen is named |
| Hosts' connections are forgotten every 3 s; a small MTU one way, at the leader or between clusters | No call fails, and `status` names the path |
| The log's reader stalls until operators are refused | Games are unharmed, and operators are served once it reads again |

## What did not

Each repeats, and passes with its trigger left out.

- [`erase-repeat-erases-twice`](bugs/erasure/erase-repeat-erases-twice.md) and [`erased-returns-with-keep-older`](bugs/erasure/erased-returns-with-keep-older.md).
- `backup-passes-excluded-host`. With `host != h1`, a backup aimed at h2 sent 10 of 64 states through h1, as a capture showed. An export sent none.
- Without TLS and beyond loopback, `object write`, `object delete` and `history erase` were always refused. That is fixed.

The rest only delay calls. They had five hosts and 48 Java owners, and no cause has been shown.

| Fault | The slowest call | Control |
|---|---|---|
| Packets of over 1,300 bytes are dropped from game servers to one host | 9 to 12.5 s for as long as it lasts, and `status` says nothing | 0.06 s |
| All packets, the game servers' too, are dropped for 4 s in every 9 | 1.8, 2.5, 3.2, 2.8 and 3.6 s after each end | 0.4 to 1.2 s with only the hosts' |
| Answers to game servers are dropped on open connections every 6 s | 1.2, 2.0, 4.2, 1.3 and 4.3 s | 1.5 s if both ways are |
| With TLS, three clusters on four cores lose each other for 4 s | Saves 1.9 to 2.7 s after the end, and one activation 15.8 s | 0.5 to 1.7 s without TLS |

The first three point at [the client's redialling](clients-redial.md). It judges a new connection by a small ping, and still gives a host longer after it has given it up. That entry has their causes and fixes.

## Messages that mislead

Seen once each. The first two and the fourth are mended.

- `top` blamed some waits for a slow disk on the host's standing still.
- `remove` says that `status` lists the hosts, which it does only for those in trouble. A removed host logs that it was declared lost.
- After repeated forgetting, `status` said that a path drops large packets.
- `certs reissue` needs no `--force` while a retired cluster is dark. That cluster is then shut out, and shown as dark.
- `apply` founds a group though one host's certificate is unbound, and `status` says that its process is gone.

## What a second reader found weaker

All but the two limits [have been mended](judges-of-the-seeds.md) since.

A model read every changed test beside 76f23d58. The former expected failures are as strict, but for these:

- `LossWatch.leftAnOlderTombstone` was loosened after two seeds, and counts any seat that asked after the delete. It should count only those that asked before the rebuild, since now it can excuse a wrong `LOST`.
- `--put-back --archive` has no test. The test of eras hands the right one in.
- The simulator's `Attendant` asks the product who is a witness, and counts nothing. So it can hide a needless wait for an operator, though no wrong answer.
- `UncommittedHeirTest` no longer reaches the call of `asPointedTo`, and three planted bugs went with that.
- Two limits have no test: a doubted grant's notice that is lost in a failover, and a machine that is restored with its memory.
- A quarter of the seeds no longer deliver packets to the wrong host, and a disaster waits 25 s after `--keep-older` where it waited 10.
