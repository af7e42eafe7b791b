# A free object was sent to a cluster that had long been dark

**Found by** the moves tester, a model.

**How it showed.** A game server prefetched or waited for an object that was owned in another cluster, and its own cluster lost
power. When the owner let go, 25 s later, the object left for the dead cluster. It was then stranded, and after `abandon` it was
`LOST`.

**Cause.** The claim stood in line at the holder for up to a minute, and nothing there could see its claimant die.

**Fix.** A fetch that has stood in line never moves an object. It is answered "ask again", after a second or once the object is
free, and its place is kept for 1.5 s. The claimant's side checks its session and its claim before each fetch. No holder sends to
a seat that seems dark, which also covers a fetch that was held up on its way, and claimants of 0.3.0, which cannot be told to ask
again. As the object is now free for a round trip, newcomers have to respect the line: see
[take-is-robbed](../ownership/take-is-robbed.md).

**Not taken.** Refusing only a seat that seems dark leaves the 7 s that it takes to notice.

**Cost.** One more round trip for a move that waited, and a request a second while a claim waits. A cluster that has just returned
is refused until the holder has heard from it. Two optional fields.

**Tests.** `RemoteClaimsTest`. The simulator's `ONLY_THE_ABANDONED_ARE_LOST` excused any failed claim, and any fetch from 20 s
before the last grant. It now excuses only a request sent at most 3 s before the owner's last successful call, or later.
With the fix taken out, it fails 2 of 683 seeds that abandon a cluster; with it, none.
