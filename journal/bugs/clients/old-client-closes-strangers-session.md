# Game servers from before a rebuild closed new ones' sessions

**Found by** the follow-up tester, a model. A group was founded again and restored. About 14 of 40 new game servers lost their player to another while `isOwned()` was true.

**Cause.** A session's id is its seat and a position in the controller's log, and both began afresh. A client goes on closing its lapsed session until somebody answers.

**Fix.** A new cluster's positions begin between 2^38 and 2^39, as its random id says, if all founding hosts run 0.3.1. Closing an id beyond the log's end succeeds, once an empty command has found that end. New clients also send nothing to another group: see [the main entry](client-wanders-to-other-group.md).

**Tried.** Drawing a random number for it shifted every simulated run, and four fault tests with tight limits failed. The cluster's id is random already, so it is used instead.

**Cost.** Session ids, minted ids and shards' terms are a few bytes longer. Clusters that are already founded keep their low ids.

**Tests.** `WrongClusterTest.groupsThatAreFoundedAlikeDealOutSessionIdsThatAreFarApart`, `SessionsTest.aSessionBeyondTheLogsEndCanBeClosed`, `StrangerTest.aGroupThatIsFoundedAnewAtEveryAddressIsSentNoCall`.
