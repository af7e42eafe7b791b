# One thread for the sockets and the core

## The problem

A cycle (activate, write, release, on three replicas) has a budget of about 37 µs of server CPU. It
involves some 18 messages. Waking a sleeping thread costs a system call on each side, so a hand-off
for each message would take much of the budget before any work is done.

## Options

| | Hand-offs for a message | |
|---|---|---|
| Netty's I/O threads, and a core thread behind a queue | one in, one out | Parsing and encoding use other cores |
| One event loop that runs both | none | A host uses about one core; slow work in the core delays the sockets |

At first only the second was built, on the count above. A larger machine runs several hosts, which the design
has to be good at anyway. The one hand-off left is to the disk writer.

A turn reads every ready socket, runs what the core put off with `soon`, and then flushes each
connection once. So batches grow with load, and no timer delays a lone request.

## Details that matter

- Netty logs an exception in a task or handler and carries on. Every entry to the core is wrapped, and
  an exception halts the process.
- Netty runs queued tasks for up to a second before it polls again. Work that keeps putting off more
  work is therefore moved to a zero-delay timer after eight rounds.
- Both directions share a connection. That halves the sockets, and replies carry the TCP
  acknowledgements. The price is a goodbye frame: a reset means "replace this member now", so closing
  an idle link must not look like one.
- A new incarnation's hello replaces the link to the old one. After a power loss nothing else would.

## What it cost

At 31,000 cycles a second on three hosts, the network layer and the encoding that it calls were about
3% of the core thread's Java samples. The store and replication were most of the rest.

In the first lab (12 cold hosts on 4 cores), opening 3,072 shards at once kept a host's one thread
from answering in time. Its peers reported it, and the planner placed every shard again, twice. Long
work in the core has to be cut into slices.

## A second thread, for game servers

[Timing every stage](speed-tail.md) showed the price. A host has few peers and many clients, each with
a request or two a turn, so the clients' system calls set the length of a turn, and a commit waits for
about ten turns. Their connections now move to a second loop once they have said what they are. Links
between hosts stay with the core, so replication has no hand-off. Requests and answers cross a turn's
worth at a time.

| 13,000 activations a second, one run each | Local p50, ms | p99 | Cores, three hosts |
|---|---|---|---|
| One thread | 3.3 | 9.4 | 4.2 |
| Two | 2.2 | 8.6 | 5.7 |

The wait matters more than the cores, where there are cores. A host with fewer than three processors
keeps one thread, by the same code with both loops the same.

Wrong guess: that the second thread would batch by itself under load, as the first does. It was never
the busy one, so flat out it woke for every few bytes and cost 13 µs of a 68 µs cycle. It now stands
still while the core has two of its turns untaken. It still costs 9 µs, and
[resting it longer](speed-cycles.md#a-second-look-what-stands-in-the-way) saves much only if every call waits for it.

## HTTP, and cold reads

Two things still held the core's thread for long. Both were measured on three hosts of a busy machine, once each, against release 0.2.0.

**HTTP** now has a thread of its own on any machine, with its TLS and JSON; only a route's handler runs on the core's. Sharing the game
servers' thread would have put renewals behind a large body. Cycles with a state of 1 MiB spend 20 to 24 ms on the new thread. The three core
threads together went from 56 to 71 ms a cycle to 48 to 65, so most of that is still replication. An answer is encoded on the HTTP thread only if it is
a protobuf message or says that it is `Bulky`, since others may be views of the core's state.

**A read that misses the page cache** is first made by another thread, which throws the bytes away, while the call keeps its key's lock. The core then
reads as it always did. So no segment need be pinned and nothing checked again, as it would if the other thread's bytes were used. Linux can
say whether a read would wait (`RWF_NOWAIT`), but Java cannot ask. So reads are timed, and are handed over only while 8 of the last 64 were slow.
With the files evicted every second under 1,000 activations a second, the core threads read 43 MiB from the device, and before that 171.
