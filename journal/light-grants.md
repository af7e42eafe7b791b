# Grants and releases without the state

Two of a cycle's three commits change only the owner. The simplest record is always whole, so each would
send and write the state again. A head alone is lighter, but the store must join it to an older body. And
while a member is still copying, a head must carry the body after all, once in a term, or it would hide the copy.

[experiments/whole-record-grants](../experiments/whole-record-grants) always sends the whole record. Three
hosts, states of 1 KiB, one run each at the same commit on a quiet machine:

| | Head only | Whole record |
|---|---|---|
| Cycles per core-second | **16,100** | 12,300 |
| Cycles a second | **56,000** | 45,500 |

Heads are kept. They give 31% more at 1 KiB, and a whole record writes each state three times a cycle, so
the gap should widen with its size.

Both ways are synced, so power loss treats them alike. Keeping grants only in memory
[was measured too](speed-unsynced-grants.md). It shortens the wait, but too little for its price.
