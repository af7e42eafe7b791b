# Hosts that were declared lost ran on as a second cluster

**Found by** the models that first built it, who listed it as a limit.

**How it showed.** Three hosts of five were cut off, and the other two rebuilt. Both sides saved the same objects.

**Cause.** The two had one cluster id, and nothing told the rest of the group which was which.

**First fix.** The configuration names the controller's era that a rebuild began, and a host of an earlier one that hears so leaves its
controller and serves nothing. Classes that the lost hosts can save to alone are [lost](../recovery/recover-serves-older.md) on the rebuilt side, so both sides
save only after a further command.

The other clusters also note which era asks them for standing (`config.OtherEras`). A rebuilt controller neither votes nor has its rebuild recorded until none has heard
from another era for a wait of `standing`. That covers lost hosts that are heard but hear nothing, those of an earlier release, and two controllers voting as one cluster.

**Wrong guess.** Holding back only the vote. In a group of three the other two recorded the rebuild without it.

**What that left.** Hosts that reach nobody. To them a cut looks the same whether there is a rebuild or not, and their owners are promised `isolation-limit` if there is none.
To everyone else they look like hosts that are off. This was first judged to need `--keep-older` or `give-up` as well. That was wrong: after a plain rebuild the old owner
still says `isOwned()` and reads the old state, while the next one saves.

**Second fix.** The operator says `--switched-off`, or the lost hosts are outwaited; where no wait would do, the rebuild is refused. [The two questions](../../rebuild-questions.md) has the design.
The hour had been rejected as the price of every true loss. With the word it is the price only of not knowing.

**Cost.** A rebuilt cluster opens no sooner than 22 s after its lost hosts were last heard, and 66 minutes later without the word.

**Tests.** `SecondClusterTest`, and `RebuildTest.hostsThatWereOnlyCutOffStop…`. The audit's part `second-cluster` demands the refusal on real hosts.
