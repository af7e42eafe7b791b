# After a put-back, no new player could be made

**Found by** [the record](../../../audit/record/README.md)'s part `losses`, which met 371 such names. A review traced it.

**How it showed.** A cluster was put back by the runbook, and no witness had shown that. If any other cluster had ever lost anything, every unused name was `LOST` for good. The command named no such loss.

**Cause.** Old disks that are served may make up for another cluster's lost directory, so [every entry was doubted](gather-says-not-found.md). Nothing told whether they had been served.

**Fix.** Under `cold-start: ask` a cluster serves nothing after a reboot until an operator speaks. Each host now says whether it was still waiting when the rebuild fenced it. If all were, nothing is doubted but the cluster's own records. Otherwise `--keep-older` names the loss.

| Not taken | Why |
|---|---|
| Ask the operator when the snapshot was taken | A wrong answer makes lost names new |
| Trust a wait under `cold-start: witnesses` too | Witnesses may have opened the same disks before the last reboot, with nobody's word |

**What is left.** Disks that were served after a wrong `--current`, or under `witnesses`, still cost every unused name. If the machines reboot between a wrong `--current` and `--put-back`, that word is believed.

**Tests.** `PutBackUnservedTest`. `PutBackUnnoticedTest` holds the other side.
