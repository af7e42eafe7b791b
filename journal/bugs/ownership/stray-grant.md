# A late copy of a claim was granted by the next primary

**How it showed.** A client withdrew a claim, or was granted it and let go. The shard changed primary, and a delayed copy of the claim arrived. It was granted, and the client did not know.
`fail` claims were `OWNED` until a renewal listed the grant as `doubted`, and with `create` an empty object was left. Nothing acknowledged was lost, and there was one owner.
The same needed no failover once the host had seen 65,536 later activations end.

**Cause.** A record names only its last activation. Earlier and withdrawn ones are in the primary's memory (`EndedActivations`).

**Fix.** Endings stay in memory, and the host knows where that memory begins. Each attempt carries the latest position of the controller's log that its session has heard of.
A primary refuses one from before it took the shard over, or from before what it has forgotten, and gives its own position. A live claimant repeats with that; a late copy cannot.

**Why it holds.** A client sends every copy before it withdraws or releases. The old primary can confirm that only before the next term is recorded as open, so every copy's position is below that record.
For forgetting, the host commits an empty command when a generation is full, and refuses below that entry when it drops the generation, one generation later.

| Way | Outcome |
|---|---|
| The last four withdrawals in the record's head | Built earlier. It passed one test of three: an absent name has no head, and a claim that was granted and released is never withdrawn |
| Mark every ended claim on disk | Not built. Heads would grow for as long as their sessions live |
| Doubt every grant of a new primary | Not built. A doubt also makes an idle owner with an unknown write give way |
| Use `routes_position`, which the Java client already sends | Not built. It would cover clients of 0.3.1, but a forwarding host overwrites it, it is zero until the first routes come, and it moves only with the routes. So each client would be refused, and fetch a whole table, whenever any host forgot a generation |
| **A field of its own, from leases and refusals** | Chosen. Forwarding leaves it alone, and renewals keep it fresh |
| Date a generation by the host's own position, with no commit | Fails `norOnceItsPrimaryHasForgottenIt`: on an idle log a late copy has that same position. It is a planted bug |

**Three more holes,** found while working out the argument above.

- A copy that has passed the test may be fetching its object while its withdrawal is forgotten. Testing it again would throw sound waiters out of their line, so endings of claims under way are kept instead.
- The Java client asks who owns an object with a second copy of a waiting claim. If that went unanswered and the wait was refused, nothing was withdrawn. The client withdraws there too.
- A withdrawal was remembered only if its record could be read. It is remembered first. This one has no test of its own.

**Measured.** On four real hosts, 64 claims were withdrawn over HTTP and three hosts were killed and started in turn. Of 32 late copies without a position 25 were granted, and of 32 with one, none.
On three hosts, 415,243 activations in 70 s filled 13 generations, and no claim was sent back. In 30 seeds with faults, 245 attempts were, among 86,596 calls.

**Cost.** One more round trip inside the cluster for a claim that crosses a failover, 8 bytes on each claim, and one entry in the controller's log for 32,768 activations.

**With no position,** as is usual over HTTP, a withdrawal is stored before it is answered. It goes into the mark that each session already has in each shard for its mints, which keeps the last 256 and is removed when the session has ended.
An undated claim that is listed there is `STALE_EPOCH`. That costs a commit for each undated withdrawal, and a look-up for each undated claim. A primary of 0.4.0 keeps the list, and ignores it.

**What remained.** An undated copy of a claim that was granted and released is granted again, if another activation and a change of primary have both come between. So is one whose withdrawal has dropped off the list, or came while a replica was short of memory or disk.

| Way | Outcome |
|---|---|
| If the session is older than the host's memory, refuse a claim's first arrival as `UNAVAILABLE` and serve its repeat | Built, and not kept. The test's first copy was refused, but its second passed for the repeat and was granted. A caller that gives up has usually sent several. And after one failover, each claim of such a session in that shard is refused once |
| Date the claim with its session's opening | Not built. That never rises, so the session could never claim in that shard again |
| Date it at the host that receives it | Not built. A copy that was delayed before that host gets a fresh date |
| Store undated grants in the mark too | Not built. Every HTTP session would soon have a record in every shard: 5,000 sessions and 4,096 shards make 20 million, and each activation would rewrite one |
| Keep each live session's last granted number in the object's head | Not built. It needs no further commit, but a head has room for only a few sessions, and a much-used object has thousands |
| Store dated withdrawals too | Not built. It helps only a caller that dates its withdrawals and not its claims, and costs all others a commit for each |
| Refuse every number below those on the list | Not built. A party's claims overtake each other, so sound repeats would be refused after a failover |

**The limit.** Take two runs. In one a claim is granted and released, the primary changes, and a late copy arrives. In the other that claim is only slow. The next primary has the same disk and gets the same bytes.
So it refuses both or grants both. Refusing, with the position to repeat with, would break every HTTP caller that ignores `position`, the manual's example among them, at its first failover.

So both are granted, and the session is told. A session's id is the position of its opening, and no claim of it is older. If that is before the primary's memory begins, the grant goes into the next renewal as `doubted`, which clients already release unless they hold or await it.
On four real hosts, after three had been killed in turn, 32 of 32 late copies were granted, and all were listed within 1.3 s. A tester, a model, got 350 of 350.

That costs an undated grant of such a session one notice to the leader, gathered with others, and a dated one nothing. The notice is only in memory: when the tester killed the leader first, none of 50 was listed, and those wait for a rival's claim as before.
Committing each would put every activation over HTTP into the controller's log. The stored withdrawals stay, since they alone keep a withdrawn claim from leaving an empty object.

The manual's example now sends its position, so a caller that copies it is dated. Requiring one from a new API level was weighed again and not built: a level tells a caller what hosts can do, and an HTTP caller never says which it was written for.

**Tests.** `LateClaimTest`, `LateCopiesTest`, `LabTest.refusesAClaimThatIsOlderThanItsPrimary`, and `datesEachClaim…` in the conformance suite.
