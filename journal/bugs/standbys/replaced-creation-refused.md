# With a replica missing, a claim that replaced its own creation was refused

**Found by** a review: it is what [refused-claim-is-granted](../ownership/refused-claim-is-granted.md) left. Release 0.3.0 granted it.

**How it showed.** A session created an object and did not learn of it. A replica was then lost, with no host to take its place. The session's next `create` claim was `RULES_UNMET` until the shard could save again, and so was a repeat of the first.

**Cause.** That grant says `created`, which acknowledges the creation. So the record must have been on the full number of replicas, and a primary that lacked one tried to show that by committing it again.

**Fix.** A shard lists the records that it [committed short-handed](../commands/unknown-write-shown-short.md), so any other was on all replicas. That is now enough if a replica is missing and no strict rule objects to the rest (`Custody.secureCreation`).

**Tried before.** Asking only that list passed the test, and was not kept, for two reasons. Hosts before 0.3.1 keep no list, but those no longer run beside this release. And a creation that committed against a strict rule is not listed.
It is still refused while any member breaks the rule. Once the member that broke it is gone, its copies are just those that a sound creation has after the same loss.

| Not taken | Why |
|---|---|
| Grant without `created` | Nobody would ever be told to set the object up |
| Note on disk that the creation was saved | Every creation would take a second commit, and a primary can die between the two |

**Cost.** None.

**Test.** `ReplacedCreationTest`.
