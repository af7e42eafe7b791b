# No base followed the retirement of a dark cluster

**Found by** a model tester. Every later moment was refused, though a backup worked.

**Cause.** That cluster's gap is in no file, and only those called for a base.

**Fix.** A base is also due if moments need a cluster that is no longer joined, and is dark or behind.

**Test.** `OutageTest`.
