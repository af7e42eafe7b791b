# A second group was founded though a listed cluster's seed was silent

**Found by** the configuration and follow-up testers, both models.

**How it showed.** The real group was down. A new cluster named it as a seed, and a second new cluster named the first. A founding of both, given at the second, was accepted.

**Cause.** Only the seeds of the cluster that was asked were polled. A host of it that did not answer counted as having none.

**Fix.** [Each cluster that the founding leads to](two-foundings.md) polls its own, and refuses while any of its hosts is silent.

**Cost.** A founding waits for a host that is down, or for it to be declared lost.

**Test.** `FoundingTest.aSeedThatIsSilentStops…` and `soDoesAHostThatIsDown…`.
