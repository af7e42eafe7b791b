# Every host follows the controller's log

## The problem

Each host needs the shard map and the session table, within milliseconds of a change, in clusters of up to 1,000 hosts. The figures here are arithmetic unless said otherwise; only the chosen options were built.

| Option | Verdict |
|---|---|
| Make every host a Raft learner | The library allows two. Each would also sync every entry |
| Hosts ask on their heartbeat | A shard's failover is three commits in a row, so up to 1.2 s of waiting |
| The leader pushes committed entries; a host fetches what it missed | Chosen. The leader keeps nothing for each host |

After a push the leader rests 200 µs for each host, so pushes cost it at most 5,000 messages a second, and five hosts wait 1 ms. The first guess, 20 µs, [was too short](growing-the-group.md#coming-back-at-four-a-second). [Later work](a-thousand-hosts.md) cut what else a large cluster asks of its leader.

Voters get the pushes too. An entry is applied by whichever path brings it first, so a host's position never goes back when it becomes a voter, or restarts its part in Raft.

## Finding a new leader

A host with no leader used to beat to its seeds, its past leaders and three others at random, every 400 ms. In a
cluster of 420 real hosts, most lost their leases for seconds after an election, and 59 healthy ones were marked
down. The simulator had never shown it, since a connection costs nothing there. But each random beat is a new
connection, so 360 hosts open 2,700 a second, just when the voters need the processors.

The search is not needed at first, because a new leader pushes to every host that is up. It now begins after 8 s.
A listener also accepts 256 connections in a turn, where Netty's default is 16. The two were not measured apart, and on epoll [that had no effect until 0.4.1](bugs/overload/large-looks-delay-connections.md).

160 real hosts were confined to two cores, and the leader's rack of 20 was killed. The runs alternated:

| | Until a new leader | Hosts that lost their lease | Every shard available |
|---|---|---|---|
| Before | 5 s; 7 s | All 140; all 140, twice | 20 s; not within 30 s |
| After | 1 s in all three | None; none; 19, for under a second | 11, 12 and 12 s |

The first draft made a host that had missed the push, and whose seeds were dead, wait out the 8 s: in the simulator
it was back in 5.35 s, against 0.15 s before. It now answers a leader that shows itself, and takes 0.55 s. Only the third
run above had that. The first test of the change passed without it too, because a killed leader is replaced before
anyone's next beat.

## A leader's commands are never forwarded

"This session has expired" and "this host is down" come from one leader's clock. Retried like other commands, they could commit under the next leader, which has just renewed that session. So a command given while leading is refused when the term ends.

## Recovery is a founding

`cluster init` and `cluster recover` both begin an era: one voter, with an image, and the others added in the usual way. Editing the old group's members in place would have left no way to tell its messages from the new group's. The survivors are fenced into the new era before the best of them is chosen, so none of them has applied anything that the new era lacks.

At first the survivors only ignored the old era. But lost racks tend to power up together, and would have elected their own leader. Now a survivor answers, and the old voter retires.

Forgetting a dead host after some time was ruled out: a shard may be waiting for its disk, and only an operator knows that it will not return.
