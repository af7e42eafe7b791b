# Repair does not make a returning host fetch more

**No bug.** A review set two sentences of the manual side by side: repair begins 10 s after a host dies, and a host that is back within a minute fetches only what it missed.

Both hold. Substitutes are filled after 10 s, but the placement lists the absent host as [keeping its copies](../../hiding-slow-hosts.md) for the minute, and gives it those shards back.

**Tests.** `RepairTest.oneThatIsBackWithinAMinute…`, and the next, with 256 shards: a power cut of 15 or 57 s, a planned stop of 57 s, and the leader's power cut of 40 s. In each, the host gets its share back and writes no unchanged state again.
This was not run on real hosts.
