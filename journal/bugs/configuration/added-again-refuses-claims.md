# After its cluster is added again, a live session's claims are told that it has expired

**Found by** the core tester, a model.

**How it showed.** A cluster was retired, and added again within the minute that its sessions had left. An older session still renewed and saved, but its claims got
`SESSION_EXPIRED`, which is promised only for a session that has ended. The Java client believed it, and ended the session with all that it held. The same happened after a give-up.

**Cause.** The cluster has a new seat, and a session's id names the old one. `Grants.admit` refused a session of any other seat as expired, even of a later one that its host had yet to hear of.

**Fix.** A claim is told `SESSION_EXPIRED` only if its session is dead. `OlderSessions` answers a live one of an earlier seat:

| The seat | The claim | The session |
|---|---|---|
| Was retired, and may still have owners | `NOT_JOINED`, as before the cluster was added again | Keeps its minute |
| Has handed everything over, or was ended by a give-up or a rebuild | `UNAVAILABLE`, until the session has ended | Is dismissed. It can save until its lease ends, and its next renewal tells its client to open another |

One whose seat has handed everything over [is now told at once](added-again-claims-unavailable.md).

| Not taken | Why |
|---|---|
| Refuse the claim and leave the session alone in every case | Released clients open a new session only when the old one ends, so a give-up would refuse every claim for a minute |
| Grant at the new seat | The session ends within the minute, and would lose what it was just granted |

**Cost.** In the first row a game server's claims are refused for the rest of the minute, where it used to drop everything and go on. In the second its first claim waits for its next renewal, up to 3.3 s.

**Tests.** `AddedAgainTest`. No test has the rebuild, which ends all sessions and opens none before the new seat.
