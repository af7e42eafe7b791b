# A late copy of a claim is granted by the next primary

**Open** as `stray-grant`. Release 0.3.0 has it too, and [docs/ownership.md](../docs/ownership.md#calls) says so.

**How it shows.** A client withdraws a claim, or is granted it and lets go. The shard changes primary, and a delayed copy of the claim arrives. It is granted, and the client does not know.
`fail` claims are `OWNED` until the session's renewal has listed the grant as `doubted`, and any other claim clears it at once. With `create`, an empty object is left. Nothing acknowledged is lost, and there is one owner.

**Cause.** A record names only its last activation. Earlier and withdrawn ones are in the primary's memory (`EndedActivations`).

**The attempt.** A withdrawal committed a mark in the record's head, which kept the last four, and a grant looked there first. That passed the first of the three tests below, and failed the others:
a name with no record at this cluster has no head, and a claim that was granted and released is never withdrawn. It was not kept, as it changed the stored head and made each withdrawal a commit, for a part of a fault that clears itself.

| Not tried | Why |
|---|---|
| Mark every ended claim, and make a record for each absent name | The next primary cannot tell a late copy from a first attempt by anything else. But a copy may be late by any number of grants, so heads would grow for as long as their sessions live |
| Have claims name the primary's term | That would fence them, but released clients and HTTP send none, and every claim after a failover would be refused once |
| Doubt every grant of a new primary | A doubt also makes an idle owner with an unknown write give way, with no claimant, just when such writes are commonest |

**Tests.** `LateClaimTest.norByTheNextPrimary`, `norDoesItCreateAnObjectThere` and `norIsOneThatWasGrantedAndReleased` are expected to fail.
