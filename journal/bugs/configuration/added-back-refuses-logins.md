# A cluster that was added back refused its game servers' logins for a minute

**Found by** a tester, a model, on real hosts.

**How it showed.** A cluster was cut off, retired, and added back before its handover had ended. Its game servers had run throughout. Their first login came 60 s after its hosts were healthy; servers that were started afresh needed 1 s.

**Cause.** A session belongs to a seat, and the cluster had taken a new one. The old session may save for a minute, but not claim. Clients kept one session, and opened another only when that ended.

| Option | Outcome |
|---|---|
| Let the old session claim under the new seat | Not built. Each of an owner's calls finds its record by the session's seat |
| End the old session at its first claim | Not built. It would evict players whose last saves can still be made |
| Have clients try a new session at every `NOT_JOINED` | Not built. Every claim in a retired cluster would cost another call |
| **The refusal says `needs_new_session`, and the client keeps two** | Kept |

**Fix.** The Java, C and Python clients then open a new session and repeat the claim there. They renew the old one until it ends. `NOT_JOINED` at a retired cluster now names its heir.

A cluster that is still joining needed nothing: a host confirms `NOT_JOINED` with the group, and says `UNAVAILABLE` if it is behind, which clients repeat.

**Left.** The two sessions are two owners. A claim of an object that the old one holds is `OWNED` or waits, and no atomic write spans them. Older client libraries wait as before, and an HTTP caller must open the session itself.

**Tests.** `AddedAgainTest.aClientClaimsAtOnce…`; `Conformance.claimsInANewSession…` for every client. On real hosts, the first login now came after 1 s.
