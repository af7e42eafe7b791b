# Hosts that were declared lost ran on as a second cluster

**Found by** the models that first built it, who listed it as a limit.

**How it showed.** Three hosts of five were cut off, and the other two rebuilt. Both sides saved the same objects.

**Cause.** The two had one cluster id, and nothing told the rest of the group which was which.

**Fix.** In part. The configuration names the controller's era that a rebuild began, and a host of an earlier one that hears so leaves its
controller and serves nothing. Classes that the lost hosts can save to alone are [lost](bug-recover-serves-older.md) on the rebuilt side, so both sides
save only after a further command.

The other clusters also note which era asks them for standing (`config.OtherEras`). A rebuilt controller neither votes nor has its rebuild recorded until none has heard
from another era for a wait of `standing`. That covers lost hosts that are heard but hear nothing, those of an earlier release, and two controllers voting as one cluster.

**Wrong guess.** Holding back only the vote. In a group of three the other two recorded the rebuild without it.

**Why not the rest.** What is left is hosts that reach nobody. To them, a minority and a network that are cut off look the same whether there is a rebuild or not, and their
owners are promised `isolation-limit` if there is none. To everyone else they look like hosts that are off. From three clusters on, waiting that hour before
`--keep-older` or `give-up` would end the double saves, at the price of an hour's outage after every true loss; in a smaller group no wait would.

**Cost.** A rebuilt cluster opens no sooner than 22 s after its lost hosts were last heard.

**Tests.** `SecondClusterTest`, and `RebuildTest.hostsThatWereOnlyCutOffStop…`. `soDoThoseThatCannotHearOfIt` is expected to fail.

The audit's part `second-cluster` tries the fixed half on real hosts: it keeps the older copies only once the lost hosts are off. Doing so beside
hosts that run on is the known issue `second-cluster`. The first script's control, in which the survivors save straight after the rebuild, is impossible now: they need `--keep-older` first.
