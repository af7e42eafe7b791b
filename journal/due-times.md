# Due times

A studio could not expire an escrow, except by listing the whole class (a tester, a model, on 0.4.1).

## The design

- **The time lies in the envelope,** which moves, standbys, handover, backups and history already carry. The head repeats it
  for scans, and derives it from each new body, so no mechanism had to learn of it. A due object is therefore never plain, and
  its calls take the full way.
- **An offer grants nothing.** So a wrong clock, a deposed primary or a stale list costs one activation, and needs no fence.
  The client lets go unless the grant has the offered time.
- Each shard offers to one desk for its class in its own cluster. A game server thus waits at one host, and not at hundreds.

## Where the waiting is done

The plan made each offer a debt in [the queue of owed work](owed-work.md), paid when a game server takes it. These were weighed
by reading, and only the last was built:

| Option | Why not |
|---|---|
| The payment waits for a game server | One class that nobody claims fills the debt's window and room. The search for owed work then waits for room for ever, and it is the same search that finds open tickets, so letters would stop |
| The payment fails at once if nobody asks | The host would scan and offer a million objects for ever, with no one listening |
| Keep the earliest, and scan from the start once they are gone | Objects that are never cleared would keep all later ones out |
| No memory, only each shard's next time and a scan | A scan of the whole shard for every expiry |
| **The debt is paid by joining the shard's line** | |

The queue does all the timing, eviction and the search after a failover, and never waits for a game server. A full line only
notes that it needs a scan. That scan keeps its place, and goes on only as the desk takes offers, so each object has its turn
however many come back. With no caller, a shard makes one request in 5.5 s, and scans nothing.

**The first run on real hosts stalled.** Objects that were offered and not cleared came back as debts, 30 s later. The reader was
fast, so no line ever filled and no scan began; those debts took all of the queue's room, and its search waited for ever, just
as in the first option. I had seen the hazard, and wrongly argued that a burst would always overflow a line first. In the
simulator it did. They now wait in a bounded list of their own, and past that the shard is scanned. `DueTest` lets 8,000 fall
due slowly, of which 4,262 were offered before.

A desk keeps 1,000 offers until they are taken, and does not let them expire. Expiry would make them fresher, but would keep
the scans going with no caller. The price is that a first caller after a long pause may bring back an object that has moved.

The libraries ask for one id at a time, so that no game server hoards offers. That is one more small call for each object.

## Measured

`bench/calls/run due`: a million objects due at the same millisecond, in eight shards on four hosts, beside a second cluster of
three, all on 3 busy cores. One reader on HTTP clears none, so every object keeps coming back. One run of each build.

| | As first built | With the bounded list |
|---|---|---|
| The first third is offered in | 7.1 s | 9.1 s |
| A host is killed; all are offered after another | Never: 357,446 after 300 s | 32.6 s, in 1.66 million offers |
| The cluster is retired; its heir has offered all after | | 103 s, in 2.25 million offers |

None came early. How fast game servers can claim and clear them was not measured.

In the simulator half of the seeds give writes due times. They check that a state keeps its time, that no claim is early, and
that all that is due is offered in the end.

**A gap in the tests.** A planted bug in which a full line asks for no scan was missed, and is not kept. `DueTest`'s readers clear
nothing, so the list of those offered overflows too, and asks for the scan itself. It needs a reader that comes late and clears.

## Left out

- The planned mark `had_due`: `had_tickets` already makes a new primary search at once.
- The planned backup format 4. Release 0.4.1 reads every envelope before it begins a restore, and refuses a field that it
  does not know.
- A host that lacks due times would store an imported one and never offer it, so such a line is refused until all have them.

## Known limits

- A wall clock that steps forward is noticed within 30 s, and the shards that have had due times are then searched. At first only the hourly sweep did that.
  Each debt notes the clock too, or a step back and forth between two looks would go unseen. Capping every debt at 30 s was not built: all distant times would then cost a turn that often.
- An object that is claimed and not cleared comes again in 30 s, or sooner if its record changes or its shard is searched.
