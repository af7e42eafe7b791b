# An HTTP client from before a rebuild wrote under a new client's grant

**Found by** the follow-up tester, a model. Half of 40 old session ids were renewed by the new group, and a repeated activation was given the new owner's grant.

**Cause.** Two foundings dealt out the same session ids.

**Fix.** They no longer do: see [its sibling](old-client-closes-strangers-session.md). This needs nothing of the client.

**Cost.** As there.

**Tests.** `WrongClusterTest.groupsThatAreFoundedAlikeDealOutSessionIdsThatAreFarApart`.
