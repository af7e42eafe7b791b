# Relays between the hosts and the voters

## The problem

Every host asked all five voters for each countersignature. The leader took a call for each renewal, and sent its log to every host. Each was kept bearable by a rest that grew with the hosts,
so a write waited 21 ms among 214 hosts and 100 among 1,000. In a small cluster the same rounds were 9 packets a write.

All figures are from `BusyCluster` in the simulator, one seed, with a round trip of 0.5 ms. It counts no CPU time. Unless said otherwise there are 50,000 sessions, and 266 writes a second on each host.

## What cannot be saved

A save must hear from a majority of the voters after it came, or a frozen and cut-off host could save beside a shard that was given up. That leaves two levers: asking no more than a majority, and sharing a round.
With sharing the floor is two packets a write, to a relay and back, or fewer where a host's own writes share a question.

| For a countersignature, on 15 hosts with 1,000 writes a second | Packets a write | |
|---|---|---|
| All five voters | 9.3 | Measured |
| Just a majority, and the rest if those are late | 5.3 | By arithmetic. It is what a host does without a relay |
| A ring through three voters | 3.7 | By arithmetic. It takes two round trips, one-way traffic needs bare TCP acknowledgements, and it does not grow flat |
| Backups that are voters sign in their answers | About 4 | By arithmetic. It gains nothing in a large cluster, and ties the commit to the controller |
| **One relay that is a voter, and just a majority** | **3.75** | Measured |

## What each change gains

They carry different messages, so each row is one change's doing.

| | Hosts | Before | After |
|---|---|---|---|
| **Signing through relays:** a write's median and p99, ms | 15 | 3.4, 4.2 | 3.4, 4.2 |
| | 214 | 11.2, 21.7 | 3.4, 4.2 |
| | 1,000 | 51, 100 | 3.4, 4.2 |
| Questions to a voter each second | 15; 214; 1,000 | 4,100; 10,000; 10,000 | 500; 4,000; 8,500 |
| Packets a write | 15; 214; 1,000 | 8.3; 1.8; 0.4 | 2.3; **2.5; 2.2** |
| **Gathered renewals:** calls to the leader each second | 15; 214; 1,000 | 17,400; 18,400; 17,800 | 700; 1,400; 1,800 |
| Their p99, ms, with Raft's shorter rest | 15; 214; 1,000 | 5.9; 7.2; 49 | **19; 26;** 16 |
| **The log through relays:** the most that a host sends while all log in, MB | 214; 1,000 | 312; 1,373 | 60; 116 |
| Opening a session, p99, ms, with Raft's shorter rest | 214; 1,000 | 55; 200 | 12; 23 |
| All: the busiest host's packets a second | 15; 214; 1,000 | 64,500; 65,500; 65,200 | 20,600; 21,300; 33,300 |

Two things got worse. A large cluster sends more packets for a write, as it no longer waits for others to share them. And a renewal waits longer below 1,000 hosts; it has 7.5 s.

## Choices

- **Two levels, not a tree.** A fan-in of eight would hold every host's load flat, but each level adds a rest and a round trip, and a write has only its commit to hide them behind.
- **A late relay is hedged, not trusted.** Going straight to the voters at the first miss would send a fifth of the hosts there when a rack is lost. So each group has a second relay.
- **The log goes by both relays.** Acknowledgements would halve the packets, but the push that matters most is the one that tells of dead hosts, and it would wait for a timeout.
- **A batch of renewals carries no notices.** The leader counts a notice as told once it is in a lease. With none in batches, they can be repeated and hedged freely, and their size is bounded.
- **Starved hosts go direct, and ask all five.** Each hop is another stall there, and no voter's last answer predicts its next.

## Shorter rests, and host leases

A renewal rested 10 ms at its host and 10 at the relay. The first hardly matters to a large cluster, whose hosts each renew less than once in that time, and the second need only grow with the relays.
They are now 2 ms and 0.3 √N. Host leases go through the relays too, and the leader draws a whole group to one moment. One seed, with 50,000 sessions:

| | Hosts | Before | After |
|---|---|---|---|
| A renewal's p99, ms | 15; 214 | 18.5; 26.4 | 9.4; 10.8 |
| The busiest host's packets a second | 15; 214 | 17,700; 18,200 | **31,000; 20,400** |
| Calls for host leases at the leader each second | 214 | 171, by the period | 54 |

The cost at 15 hosts comes only with thousands of sessions on each.

## What is left

Beats still come to the leader one by one: 92 a second at 214 hosts, and 500 at 1,000 by their period. They must stay direct, since their silence is the evidence.
Resting for √N would flatten them, but the wait before a clone is admitted counts from the last beat, and would have to be shown safe again. Commit reports are up to 10 s stale at 1,000 hosts.
