# Running beside 0.3.1 only

**Problem.** Hosts of 0.2.0 and 0.3.0 have [bugs that lose data](bugs/upgrades/older-hosts-keep-their-bugs.md), which no newer host can make up for. Allowing for them took 58 checks
in 44 files, and each switched a safeguard off. So 0.4.0 refuses them. Their data must still open, and neither they nor 0.3.1 can be taught anything.

## Where to refuse

Only the last option was built; the others were ruled out by reading.

| Option | |
|---|---|
| In a link's greeting | It would be one line, but 0.3.1 states no release there, so it looks like 0.3.0 |
| Raise the [floor](mixed-releases.md) as soon as a new host leads | One host that is started by mistake, and is elected, would end every older voter for good |
| Grant nothing until the whole group's floor has risen | One dark region with an old card would stop all others, and the only way out would be to abandon its objects |
| Stop any new host that hears of an older cluster | An old region that returns would stop the rest of the group |
| **Each cluster waits for its own floor, and an older cluster is a partition** | Chosen. Every protocol is already safe in a partition |

**In a cluster** (`Upgrade`), the leader commits nothing but the roster and the floor until the floor is at 0.3.1, and gives no lease. With no term and no session nothing is
granted, so one check replaces all those in the shards and sessions. It also keeps commands from state machines that images leave out until the floor has risen.
A new host that an earlier release leads beside older hosts stops. It judges only once its own process is on the roster: after a full stop, an earlier roster shows every host as old.

**Between clusters** (`Cards.whyRefused`), only gossip crosses to one whose card is old, and it is sent no configuration. It is not taken for dark while it gossips, so nobody can retire or abandon it by mistake.

## What stays

The `Gate`, since a group on 0.3.1 may not have opened it. Everything that reads old data, and one check in the shard map, which runs as an old log is replayed.
Voters still count a session's silence only from when the floor rose: a cluster's last old host may go straight to 0.4.0, under a leader that renewed alone until then.
Chains are still [spelled out](bugs/configuration/refused-host-folds.md) in a cluster whose floor is 0.2.0.
`Release.refuses` is false of releases before 0.4.0, which lets simulated hosts make a low floor and old lists.

## Wrong guesses

- The first test left any one host off after a full stop, and expected the others to name it. In two seeds of four it was a voter, and there was no leader at all: restarted voters
  wait for each other, whatever the release. `status` then points to `cluster recover`, and a test takes the way out by a rebuild.
- The check on real hosts chose its non-voter too early. Restarting a voter had moved the vote there.
- That check found that a lab wrote a new key into its host files even when it had no value, so that no host could be rolled back.
- The host that stopped logged "Restarting it is safe", as after any bug, with the reason in a stack trace. `WrongRelease` is logged alone. Its exit status still has systemd restart it:
  if all hosts are restarted at about the same time, one may meet the old leader, and must come back by itself.

## Cost

A group on 0.3.0 needs a full stop, or two rolling upgrades. A host that is down keeps its cluster idle until it returns or is declared lost.
A host that is upgraded alone and wins an election stops its cluster's grants until it is taken away. The `tenure` command must be upgraded everywhere.
Game servers are told only that no session can be opened, and `status` has the reason.

**Tests.** `OlderReleasesTest`, on four seeds, with six planted bugs. `bin/test-refusal` uses the released builds.

Three more runs held nine real hosts of 0.2.0 or 0.3.0, under load, to a model of each object. A voter was upgraded alone and put back; in two runs an upgraded one also led.
Then all were killed during a handover and started with 0.4.0; in two runs the retired cluster followed later. No answer was wrong, and each handover finished.
