# A new host joined another group's cluster, and granted a saved player empty

**Found by** the models that first built it, who listed it as a limit.

**How it showed.** Two of a new host's three seed addresses had passed to hosts of a staging cluster of the same name. It joined that one.

**Cause.** The majority of the seeds decided.

**Fix.** One seed that is seen to lead to another group or a namesake is enough to keep a new host out, and its `problem` names the address. The majority still decides for a host that the cluster knows by name and address, so one that lost its disk returns by itself.

**Cost.** A new host with a stale `--join` waits until that is corrected, and every new host waits for its slowest seed.

**What is left.** If every seed that answers is the stranger's, the host sees just what a new host of that cluster would. TLS keeps such groups apart.

**Test.** `VettingTest.aNewHostJoinsNeitherClusterWhileItsSeedsLeadToTwo`.

The audit's part `stranger` still demanded that a new host follow two seeds of three. It now demands that the host stays out, says why, and joins once its `--join` is corrected.
It also forces the addition of its one-host cluster, which cannot be a standby.
