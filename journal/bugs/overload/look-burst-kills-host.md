# A burst of looks at one large object ended the host

**Found by** a model tester. 800 looks or reads of a 4 MiB state ran a heap of 512 MiB out.

**Cause.** A heap dump had 94 copies of the state, 376 MiB, in `RecordTurn`s that waited for the voters' signature. A
state was counted only until its turn ended, and the next turn began at once. The first guess, that answers piled up on
their way to JSON, was wrong. Reading and larger bursts then showed more of the kind:

- A look also waits for its replicas after its turn.
- Each binary connection was assured one answer of any size, so silent callers could fill the memory outside the heap.
- An HTTP party kept up to 24 MiB of grants, uncounted, while one member waited.
- Unread answers could take all the room for states, and looks all that of saves with letters.
- Look-ups and pages with states took the shard loop ahead of saves, for over 30 s in a burst of 8,000.

**Fix.** A state is counted in `Memory` from its read until it is in a socket's buffer. Looks, reads, parties and unread
answers [leave room for saves](looks-starve-reads.md). An answer with no room is `OVERLOADED`, or `UNKNOWN` if its call changed
something. A caller that keeps room and reads nothing for 30 s is cut off. Look-ups and pages with states queue like
claims.

**Cost.** A binary answer of over 4 KiB takes one more task on the shard loop. Silent callers can keep large answers from
others for those 30 s.

**Test.** `ReadBurstTest`.
On a starved machine its binary case once found a connection closed, after 27 s. Its last callers greeted the host only with their requests, which can be past the 10 s that a handshake may take. They now greet as they connect.
