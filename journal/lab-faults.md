# Where a lab injects delays and cuts

## The problem

A lab needs wide-area delays and partitions between processes on one machine, for a user who is not
root and may be on a Mac.

| Option | Why not |
|---|---|
| `tc netem` and firewall rules | Needs root and Linux |
| A proxy in front of each host | Doubles the system calls, and accepts connections for a host that is dead |
| **A wrapper round the host's network port** | Chosen. It exists only in hosts started with a `lab` section |

## Delay at the receiver

The sender knows only an address, and would need a table of every host in the group. The receiver
knows the sender's cluster from the hello. A packet delayed there also still arrives after its sender
is killed, as a real one would. Each cluster has one queue and one timer, so order is kept.

## Silence

A refused connection tells a host at once that its peer is dead, which a real partition never does.
So reports of resets pass through the same delay and the same cuts as packets. Senders drop too,
because a paused host cannot be told of a cut.

## What it does not model

Packets across a cut are dropped, where TCP would deliver some of them after a short one. Bandwidth,
slow start and the round trip of a new connection are not delayed. A refusal from an address that has
never been heard from is reported even across a cut.
