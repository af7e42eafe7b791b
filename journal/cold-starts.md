# No disk vouches for itself

**The problem.** Three open bugs gave wrong answers under the defaults, and all three showed on real hosts or in the simulator:
[disks that are put back](bugs/rollbacks/rolled-back-disks.md), [a copy of a one-host cluster](bugs/rollbacks/cloned-sole-voter.md), and [copies that vote](bugs/rollbacks/unmarked-copy-votes.md).
Release 0.4.1 had patched them case by case: a rule for groups of two, a logged lock for sole voters, marked votes, and a larger quorum for those. Each patch left the next hole, and two of them caused outages of their own.

They have one cause. A cluster had promised to reopen by itself after a power cut, and a power cut leaves the same disks as a put-back or a copy. So that promise had to go, wherever nothing outside the disks can tell them apart.

## The rule

Each voter states its evidence in every Raft message, and each new leader goes by that of most voters (`config.ColdStart`). Until it suffices, the cluster serves nothing, casts no vote and gives no standing.

| Most voters | Shown by | The cluster opens |
|---|---|---|
| Ran on | The process's memory | At once |
| Restarted their processes | A mapped file in the machine's memory, which the logs on the disk must reach | Once the other clusters have answered, or had 2 s to object |
| Rebooted in place | The machine's id, the volume's serial and the path, as stored when the disk was last confirmed. The folder's birth times show no copy | Once enough clusters vouch that they know of no later work |
| Anything else | | On `cluster recover --current` or `--put-back` |

Evidence is stored only while the cluster is open. Otherwise a second restart would make any copy look like a restarted original.

**Enough** is one more than half of the joined clusters, or all the others. Those include a member of every half that can have given this cluster standing, and of every majority that it can have voted in.
A lone cluster's witness is any spare. A witness vouches only if all this holds, and each clause has a run behind it:

| The witness | Or else | Test in `RebootTest` |
|---|---|---|
| Is open itself | A whole group that is put back vouches for itself | `aWholeGroupsPowerCut…` |
| Has had the asker's own reports | A spare that was formed afterwards knows of no later work, truthfully | `aSpareThatIsFormedAfter…` |
| Has had them since its own last rebuild | The first `--put-back` in a group would open all the other clusters on their older disks | `aClusterThatWasPutBackToo…` |
| Has had none for 3 s | A copy with the same hardware ids would open beside a running original | `aCopyWithTheSameHardwareIds…` |

## Options

The plan was a model's, from reading 76f23d58. It put this work at 24 hours, and ran none of it. We departed from it in five places.

| Option | Outcome |
|---|---|
| Store the last lock in the host's identity, as planned | Not needed: the file in memory is named by the lock. Only a folder of an earlier release goes by its roster's lock, once |
| Have a new leader poll the voters | Dropped before it was built. Leases would wait a round trip more after every election, also on starved hosts. Two bytes in each Raft message cost none, and come from the very processes that elected it |
| Switch the rule on at the release floor, as planned | That keeps all the old code for mixed clusters. Instead a voter of 0.4.1 counts as its own release would count it, which takes about 25 lines |
| Only the firmware's UUID names a machine, as planned | Only root can read it, and the machine that we tested on has none. The unit now passes it in. Without one, the network cards' addresses serve, or `TENURE_MACHINE` |
| `cold-start: trust` for labs, as planned | Not built. Labs and seeded runs would then never try the default, and somebody would copy it to production. `lab up` gives the word after a reboot, and the simulator has an operator who speaks only where the manual says that one must |
| Believe the same boot if the file in memory is missing | It would spare a container's restart. But a volume that is restored from a snapshot onto the same node looks just like that |
| Let rebooted clusters vouch for each other while one other has run on | It would spare the command when two regions of three lose power. But those two may have been cut off from the third, retired it, and then been put back |
| One record in place of the three machines that remember other clusters | With `SoleVoterMachine` gone, merging the other two needs a reader for both old formats, which is as long as they are. A design review had estimated 400 lines saved |
| Game servers as witnesses | The least trusted role could close a cluster |
| A virtual machine's generation id | Storage that is rolled back beneath the hypervisor leaves it as it was |
| Refuse one-host clusters | Three hosts are copied as easily |

## Wrong guesses

- We first kept one file in memory for each folder. A folder that was moved aside, while a copy of it ran on the same machine, would then have passed for a restarted one when it was moved back. A second file, which all copies share, now names the one that was last confirmed.
- Half of the voters meet every majority, so half seemed enough for an even number. But each of two hosts could then vote with a copy of the other. Half counts only beside a voter that is in its place.
- A leader cannot say "in doubt" as soon as it takes office. After one host's reboot, its first majority may be that host and itself, and the third voter's evidence a millisecond behind. Every host would then stop for a lease's period. Leases wait up to 2 s for the verdict instead.
- A log that is shorter than the machine remembers seemed always to be a put-back. Seed 17 wiped three hosts' stores, and the cluster asked for `--put-back` where a give-up was due. An empty store can pass for nothing, so it is now left to its shards.
- We had only asked whether empty hosts could open a cluster that waits. In seed 586 they kept one closed: they became voters, with no evidence, and the witness's return was then of no use. No voter is added now while a cluster waits.
- Seed 237 cut the power within a second of a group's founding, before one cluster had logged that it follows the other. That one is rightly no witness, so the simulator's operator was what we changed.
- We had a cluster with no witness log milestones too, only to show its operator when it last worked. With every sync taking 1.2 s, its hosts then lost their leases (`SlowReplicasTest`), so it logs none again. From reading, a cluster that has witnesses has always had that weakness.

## What is left

Two pairs of runs still look alike, which is why [`ask` became the default](asking-after-a-reboot.md). In each, one run is a region's power cut, which must need no operator. `cold-start: ask` refuses both runs of both pairs.

| One run | The other | Test in `RebootTest` |
|---|---|---|
| A cluster loses power | It saves while no witness hears, as in a cut or in its last 3 s, and is put back in place with a reboot | `onlyAskingCatchesAPutBack…` |
| A cluster loses power | It runs on, cut off, and images of its disks boot with the same hardware ids | `onlyAskingCatchesACopy…` |

No setting catches a machine that is restored with its memory, or an original that is started again on its own machine, in the same boot, after a copy has taken over elsewhere. A witness in reach stops both, once it has heard of later work (`onlyAWitnessStopsAnOriginal…`). Without one, the other run is a pause, or a restart of the processes.
From reading, a put-back with no reboot is also missed if all the work since the snapshot was saves on hosts that do not vote, and no milestone followed. That is a shard with more than one rolled-back disk, which was a limit already.

## Cost

| | |
|---|---|
| A save | One store to memory for each sync of a log. No system call, and no wait |
| An election | Nothing, if most voters ran on |
| A lone cluster with a spare | It now logs milestones too: one entry each 2 s while it works |
| A lone cluster's or a whole group's power cut | One command |
| A power cut in a group of three or four while another cluster is dark, or in two of its clusters at once | One command. Until then a cluster that ran on can lose its standing |
| Moving most voters at once, or one host of two | One command |

What went with the old patches: [a one-host cluster no longer waits 22 s](bugs/rollbacks/power-cut-holds-sole-voters.md) after a reboot, and one of two clusters restarts its processes beside a dark one with no operator.

## Runs

`audit/reboots.py` runs real hosts with the default settings, as an unprivileged user with the unit's runtime folder and credential. systemd itself was not running on the machine, so the script does what those lines say, and a reboot is a new boot id and an empty `/run`.
The times include Java's start, with five hosts on four cores at most.

| Story | Outcome |
|---|---|
| A lone cluster of three: every process restarts; each host reboots in turn | Serves after 2.4 s; after 1.6 s |
| Its power cut, also with a restart after it | Waits. Serves 0.2 s after the command |
| A power cut of one cluster of three, with one host; with three | Serves after 3.3 s; after 29 s, with a class of one replica |
| The whole group's processes restart; its power cut | Serves after 5 s; waits for one command |
| A lone cluster's power cut beside a spare | Serves after 3.0 s |
| A copy on another machine; disks put back, with a reboot and without | Waits |
| An upgrade from 0.4.1, host by host, with reboots, and with every process restarted while releases were mixed | Never needs an operator. A copy from before it does not serve |

The 29 s are older than this rule: a host that alone holds a shard is outwaited when it returns with another lock. The same power cut in a group of two took 29.5 and 19.8 s under 0.4.1, and 18.5 and 18.6 s now.
