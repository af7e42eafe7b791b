# Checking histories without a search

A general linearizability checker searches for an order of the calls, and every call with an unknown
outcome widens the search. A run at full scale has millions of calls, and some objects are very busy.
Neither Knossos nor Porcupine is on Maven Central, either.

No search is needed, because the answers state the order: epochs order an object's owners, and versions
each owner's writes. The checker takes that order as a claim and tests it twice.

- **Without a clock.** Each owner must start from a state that the one before could have left: its last
  acknowledged write, or a later unknown one. Once an owner has started, the unknown writes before it are
  settled for good.
- **With a clock.** The claimed order must not contradict real time. For each call, one binary search
  finds the highest epoch and version shown before it began.

Both cost a sort, for each object alone. So a history may be a sample of the objects, and one too large
for memory is read in passes, by the hash of the object.

With several machines, one tolerance for all comparisons would hide a race between two calls of one
process. So calls from one file are also compared exactly.

An owner that is killed in the middle of a write never records its outcome, and the next grant would
show a state that nobody sent. Hence the `PENDING` line, written before sending.

A verdict was at first paired with its `PENDING` line by kind, session and start alone, and that failed `ONLY_WRITES_APPEAR`
in one seed of a long sweep (759228 at 5e762f6). A game server woke from a pause and began two writes to one object in the same
microsecond. One was refused. The other was saved, but its answer was `UNKNOWN`, and the server was killed while repeating it.
The refusal erased the wrong line, so the saved state looked invented, and the refused one would have been let through.
The hosts and the client were right. A verdict now settles the call that asked the same, and the same run passes.

The client library never sends a write once its lease has lapsed, so it alone would never test that a
stale epoch is rejected. In the simulator one grant in eight is used again later, past the library.

## A hold given up

`NO_EVICTION` did not count an object that its owner gave up after a write stayed unknown, and so missed 70,000 such losses.
Counting every one failed 26 of 601 seeds. The workload had itself written under a live owner's epoch, as it does to test
fencing, so the owner's next write had the wrong version. The rule now excuses an epoch with two states for one version, and
1,800 seeds then passed. The cases that did lose holds needed [a disk near its bound](stale-disk-readings.md#writes-need-room-too)
or overload, which a steady cluster does not meet.
