# `object list --stranded` exited 0 with a short list

**Found by** the backup tester, a model. With another cluster down it printed none of 500 names. The runbook keeps that list as the record of what an abandonment destroys.

**Cause.** Checking that a census was whole was left to each caller, and this one did not. Look-ups were also tried only once whenever any cluster was silent, which here is always so.

**Fix.** Every way into `Census` ends with its check. The stranded list needs each look-up, each joined cluster, and enough of each directory list to meet any
majority of it. It prints what it has, and then exits 1. Look-ups are repeated until one has failed for good.

**Cost.** With two members of one directory list dark, the list always exits 1, since it may really be short.

**Tests.** `WholeAnswersTest.strandedNamesAreNotCalledAll…`, two cases.
