# A burst of large looks held up new HTTP connections

**Found by** a model tester, and first noted as [a lead](looks-starve-reads.md).

**How it showed.** Thousands of callers looked at a state of 4 MiB, each on a new connection. A session that renewed on new connections could end.

**Cause.** One thread accepts connections and encodes answers, at about 10 ms for each of these.

- It accepted one connection in a turn, and not the 256 that `Listener` asks for. Netty's epoll compares the new descriptor with the bytes that it "attempted", and takes that for a short read. So 1,985 callers of 2,000 waited in the kernel.
- A turn encoded every answer that was ready.

**Fix.** Both ports ignore that comparison. Answers of over 256 KiB queue, and a turn encodes about 4 MiB of them.

The slowest renewal beside 2,000 such callers for 15 s, on one real host with four cores, run by run:

| | Heap of 1 GiB | 256 MiB |
|---|---|---|
| Before | Over 8 s, twice | Over 8 s |
| The queue alone | Over 8 s, twice | Over 8 s |
| The listener alone | 4.9 s | 1.6 s |
| Both | 0.47 and 0.27 s | 0.57 s |

**Cost.** Callers past the room for looks are now `OVERLOADED`, where they had waited. These ones asked again at once, and so got 444 and 569 states in 1 GiB, where they had got 1,085 and 1,335.

**Left.** The lead also saw one save in fifty shed in 256 MiB. None of 23 was here, which proves little, and nothing was changed for that.

**Test.** `LargeAnswersTest`.
