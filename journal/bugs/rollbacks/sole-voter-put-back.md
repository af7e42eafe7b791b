# With two hosts, a disk that was put back put the controller back

**How it showed.** Such a cluster had one voter. If both hosts restarted and that one's disk was put back, it led again without its last commits. The docs admitted it as a limit.

**Wrong claim.** We had called it unfixable, by two runs that leave the same disks: the cluster is switched off at 12:00, or it runs until 13:00 and the voter's disk is put back to 12:00.
They are the same only because the second host kept no log, and that was our choice.

**Fix.** Two hosts are two voters. Every commit is then on both disks, and a restarted voter already waits for the other's report.

That was not enough. A disk from before the second host was appointed still says that it votes alone, and a sole voter waited for the other hosts on its roster only if there were
two or more. It waits for all of them. If one has a later log it stays out, and `cluster recover --rebuild` goes on from that one.

| Option | Why not |
|---|---|
| The second host notes the log's position on its disk, without being waited for | A commit just before the power cut is not noted. Waiting for the note makes it a voter in all but name |
| One voter, which asks an operator after every restart of both hosts | Every power cut would need a person, though the second disk can answer |
| A drained host of two keeps its vote, as one of three does | A cluster could then not shrink to one host, or move from one to another, without a rebuild |

These were reasoned about, and not built.

**Cost.** Either host's loss stops the controller, where only the voter's did; if its disk is gone, that takes a rebuild. Each entry is synced on both hosts.
A sole voter that restarts while a second host is down and still on its roster waits for it. One host alone is [a whole cluster that is put back](K6-rolled-back-disks.md).

**Upgrade.** The leader alone chooses voters, so no state machine changed. A leader of 0.3.1 takes the second vote away again. On real hosts two such clusters were upgraded
in either order, with a host rolled back on the way, and kept all 10 objects (one run).

**Tests.** `controller.RestartTest.oneOfTwoHostsThatIsPutBack…` on five seeds, `norIfItsDiskIsFromBefore…`, and `SafeToStopTest.eitherOfTwoHosts…`.

Three tests had used two hosts to get a sole voter beside another host. The first rewrite of `MovedHostsTest.aLeaderGoesOnFollowingItself…` used four hosts. It passed, but missed its planted bug:
the other voters saw the reset too, and their election hid the fault. It has one host and a stranger.
