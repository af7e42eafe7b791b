# Asking after a reboot

**The problem.** [The rule of 0.5.0](cold-starts.md) reopened a cluster that had rebooted in place once enough witnesses knew of no later work. That takes ignorance for proof. Two runs passed it wrongly, and `RebootTest` showed both:

- A cluster saves while no witness hears, in a cut or in its last 3 s, and is put back with a reboot. It served the older states.
- A cluster runs on, cut off, and images of its disks boot with the same hardware ids. Both served, so objects had two owners.

The manual listed them as limits, and offered `cold-start: ask`. But the promises counted cloned and rolled-back disks among the faults that Tenure outlasts, and a setting that must be found first is no defence.

## Options

| Option | Outcome |
|---|---|
| Keep `witnesses` as the default | A region's power cut needs nobody. Items can be duplicated, with no wrong word from any operator |
| Have each save wait for a witness | It closes the first run, at a distant round trip for each save. That is `survive: cluster`, which a class can already choose |
| Count only the witnesses that were joined when the asker last worked | It would spare [a needless wait](bugs/rollbacks/waiting-cluster-counts-as-live.md#not-changed), but the asker's own disks would say when that was |
| **`ask` as the default** | Both runs are refused. A region's power cut takes one command |

No rule can do better unattended. In each pair of runs, the honest power cut leaves the same bytes on every disk, machine and witness as the rollback or the clone.

Witnesses stay. They overrule a wrong `--current` if they have heard of later work, and `--put-back` asks them for the group's era.

## What it costs

- A region that has lost power stays closed until a person answers a page. Its `survive: rack` objects are refused meanwhile, and if most regions wait, the rest lose their standing.
- A cluster of one or two hosts waits after each reboot. Seed 94 showed that for two. Believing the host that ran on would be unsafe: each of the two could be voting with a clone of the other.
- Waiting clusters became routine, so three bugs that took one had to go first: [it could be added](bugs/rollbacks/waiting-cluster-is-added.md), [it counted as live](bugs/rollbacks/waiting-cluster-counts-as-live.md), and [it could not be put back beside a dead cluster](bugs/rollbacks/put-back-waits-for-the-dead.md).

The setting is each voter's own, and states that voter's evidence. So the new default holds once most voters are upgraded. We left it so, because 0.4.1's voters state nothing, and a leader that overruled them would ask for an operator after a mere restart of the processes.

## What no setting catches

Each of these leaves every host with the bytes of a safe run, so only a record outside the cluster, made for each save, could tell them apart.

| The run | Looks like |
|---|---|
| A machine is restored with its memory | A pause |
| An original restarts in the same boot, after its copy took over elsewhere on an operator's word | A restart of its processes |
| Two disks of one shard are rolled back with no reboot, and only hosts that do not vote have saved since | A restart of two hosts |
| A survivor's device is rolled back with a reboot, before a rebuild | A power cut at the time of the snapshot |

A survivor that is rolled back *without* a reboot [is now caught](bugs/rollbacks/rebuild-believes-put-back-survivor.md), also [once it has rejoined](bugs/rollbacks/gather-believes-rollback.md).

**Tests.** `RebootTest.byDefault…` and `onlyAskingCatches…`; `audit/reboots.py regions` on real hosts. The tests of witnesses run under that setting.
