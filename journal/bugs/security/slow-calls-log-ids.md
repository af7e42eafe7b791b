# The log of slow calls kept the ids of erased players

**Found by** a model's review of the changelog, which offered only to turn that log off.

**Cause.** Each `slow call` line named its object. An id may name a person, and no erasure reaches a log.

**Fix.** The line names the class. `tenure top` still shows the id, from memory, for an hour. A digest was not taken: anybody with a list of names could reverse it.

An operator's own calls are still logged with their ids, as that is the record of who changed what.

**Test.** `SpotlightTest.aFloodOfSlowCallsIsLoggedAtABoundedRateAndKeepsItsWorst`.
