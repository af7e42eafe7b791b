# Making repair and handover cheaper for the loop

**Problem.** By extrapolation 6.5 million objects would be [safe to switch off](handover-race.md) in 110 to 150 s against a goal of 90, and three racks [rebuilt](signals-of-load.md#strain) in 35 to 60 s against 32.
On 30 machines of four cores, five lost hosts of 3.6 GiB then took 41 s, of which 10 are the wait for their return. Each survivor took in a flat 28 MB a second, and sent 35.

The labs here ran on six or seven cores of a busy machine, with the optimizing compiler, data in memory and uneven keys. **Each figure is of one run.** No answer was wrong.

## Repair

Five hosts with a million objects lose one, beside 4,000 activations a second. Each survivor copies 150,000 records in and as many out, with the throttle lifted.

| A loop's µs for a record, at both ends together | Before | After |
|---|---|---|
| Reading and merging, in the scheduler's steps | 8.6 | 5.6 |
| Asking, pacing, parsing and writing out | 5.3 | 2.7 |
| The scheduler also charged for its bytes | 12.8 | 6.4 |
| **The repair, s** | **15.2** | **8.1** |
| The median second's local p99 in it, less the first, ms | 39 | 59 |
| Before it | 18 | 14 |

We had guessed at decoding and checksums. **They were a tenth.** Nearly half was the same for a page of any size: the request, the room, the replica's metadata and its sync, in code too rare to be well compiled.
The rest is cache misses, spread over a dozen methods. And the scheduler charged each byte 2 ns for what follows, where the socket, parsing, parity and the ledger took 0.85.

| Option | Outcome |
|---|---|
| Frames as they lie, read and checked on other threads | Not built. The profile gave it 18% at most, for a second format of page |
| A larger share than a quarter | Not tried. It takes from calls what the others save |
| Pages of 1 MiB always | Not built. On a slow link several together outlast the asker's patience, for ever |
| **Pages that grow to 1 MiB while each takes under 200 ms** | Kept, for shards that lack a copy, and up to a thousandth of the heap. A step may now take 2 ms |
| **A page's byte is charged 1 ns** | Kept. It saves no CPU, and so players feel it |
| **64 MiB a second by default, outside cells too** | Kept. After a rack's loss every host copies 1.25 GiB, which at 32 is 40 s |

The two that were kept first were timed only together. By the table, the pages give about two fifths of the gain and the charge three fifths.
By arithmetic, a host of the target now copies about 55 MB a second. A rack then takes 34 s, with the wait, so **the goal is still just missed**.

## Records

Three hosts inherit 426,000 records from three, beside 2,500 activations a second. Packing a record took 15 µs of the sender's loop, and adopting it 6 of the heir's, with about 17 more for its messages and replicas.
So there was little to save in a record. What held a large handover back was around it:

| Limit | Change |
|---|---|
| The sender kept to an eighth of its thread, though it has no players, and its heir has twice its hosts | With no clients of its own it has up to half. The receivers' eighths set the pace |
| Its window was 8 MB, which at half a second a step is 5,000 records a second | 16 MB, and it [follows the receivers' queues](#the-window) |
| Each parcel passed through a contact, which so carried nine units of bytes where others had five | It goes straight to the primary, as a busy host's copies do. That is up to 64 more connections a host |

| With those and packed names | Before | After |
|---|---|---|
| Nine tenths of the records after, s | 33 | 25 |
| Records a second, once the directory was through | 16,000 | 25,000 |
| The loops' CPU at the sender; at the heir, s | 34; 51 | 22; 44 |
| The median second's local p99, ms | 104 | 32 |

It was 10 ms before the change in both, when the heir had under a third of the players.

### The window

The first rule added half a step for each prompt answer, took half away for one that the receiver had kept waiting, and a whole one after a second. **On 30 machines that failed.**
Seven hosts retired 4.5 million objects to fifteen that were nearly full, and only 3.2 million had arrived after 125 s. One sender sent 5 parcels a second for 90 s, and another 250.
Under that rule any width is as good as another once about half of the answers are late, and a narrow window takes longest to change.

A prompt step now adds 10 divided by the width, and 2 at most, as in TCP. In `PaceTest`, with 40% of answers queued and 20% slow whatever is sent, ten seconds carried 47 parcels. A model of that test now carries 166 to 344. With 16 in place of 10 it carried 300 to 480, but a full receiver's queue passed 200 ms.
**That run was not repeated.** Its other causes stay:

- The heirs' loops ran or waited for 95% of the time, and the bystander was at nine tenths of its capacity. It shed most of the 1.4 million calls.
- With three clusters, each keeper ships the whole directory to both that stay. That is six times the names, where a group of six or more clusters ships a leaver's share once.

## Names

A shipped name was parsed, boxed and sorted at both ends, and looked up in the index by itself. Pages are now dealt by the receiver's shards, sent and merged as packed bytes, once the group runs 0.5.1.
A receiver takes all of a run or none, and the rest go in a parcel as before.

| One of six single hosts is retired, with 1.2 million names and a light load | Before | After |
|---|---|---|
| Names shipped | 421,000 | 602,000 |
| In seconds | 12 | 3 |
| The sender's whole loop for each, µs | 3.3 | 0.8 |
| The receivers' | About 7, from their loops' totals | 0.4, in a profile |

The two runs dealt the slots differently. Most of that code had yet to be compiled.

## The directory after the records

Two causes were found by reading, and each was then shown in the simulator. Whether they made the full run's figures cannot be told from its counters.

- A slot's changes ship in turn. A later one's sweeps [queued behind the objects'](bugs/configuration/directory-waits-behind-objects.md), which fits the 44 and 50 s.
- When its turn came, [all four other keepers shipped too](bugs/configuration/keepers-ship-for-a-waiting-leaver.md), for a leaver that had only waited. That fits the 75 million entries for 33.

A new primary still sweeps its shard from the start, and the keepers that ship for a dark one still stop when it returns. Each now costs seconds, so neither was changed. Nor was the order of a slot's changes, on which Paxos rests.

## The scripts of the limits

They ran once each with all of this, with the quick compiler only, on seven cores of a very busy machine. They are made for eight, and no earlier build ran beside them, so **a loss is not ruled out**.

| | Now | [Before](signals-of-load.md#all-together), on eight |
|---|---|---|
| The repair beside robbed hosts: s; times as long as with no load; shed for 100 activations | 5.2; 1.7; 0 | 6.6; 1.7; 0.1 |
| The retirement: nine tenths after, s; the worst second's p99, ms | **15; 1,663** | 9; 47 |
| The lost rack at 8,000 a second: shed for 100 activations | **57**, with 3% of the cores idle | 0, and once 19 |

Where hosts share full cores, a sender with half of its thread and a quicker repair both take from the hosts that have players. The slow follower's script and `audit/run repair` were not run.

## The three labs on the last build

One run each of `eddf5a99`, on eight cores of their own while others used the disk:

- A lost rack's repair at 8,000 activations a second shed 2.6 calls for 100 activations, where the lab allows 2. None was refused in the end, and the p99 was 147 ms.
- Beside a starved follower, which was set aside after 3 s, the others shed nothing.
- A retirement had nine tenths of its 77,000 records after 13 s, with a local p99 of 150 ms in its worst second. Before these changes one run took 9 s, at 47 ms, so **a small retirement may have become worse**.
