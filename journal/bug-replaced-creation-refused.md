# With a replica missing, a claim that replaces its own creation is refused

**Open** as `replaced-creation-refused`. **Found by** a fixer, a model: it is what [refused-claim-is-granted](bug-refused-claim-is-granted.md) left. Release 0.3.0 granted it.

**How it shows.** A session creates an object and does not learn of it. A replica is then lost, with no host to take its place. The session's next `create` claim is `RULES_UNMET` until the shard can save again,
as is any new creation and any write there. The refusal grants nothing, and the same claim without `create` is granted.

**Cause.** That grant says `created`, which acknowledges the creation. So the record must be on the full number of replicas, within the strict rules. A primary that lacks a member can only show that by committing it again.

**The attempt.** Asking only whether the record is listed as [committed short-handed](bug-unknown-write-shown-short.md), with `Custody.secureIfShort`, passed the test. It was not kept.
By reading, that list leaves out a creation that committed on three hosts against a strict rule, and is not kept at all while a host is older than 0.3.1. Both would then be acknowledged, and a refusal is the lesser fault.
Granting without `created` is no way out either: nobody would ever be told to set the object up.

**Weighed for 0.4.1, and not built.** A note that the creation was saved in full can be written only after it, so every creation would take a second commit.
The claim would then be granted, but its first write is refused in that shard all the same.

**Test.** `ReplacedCreationTest.andItIsNotRefused` is expected to fail.
