# `config abandon` wrote off a cluster that was handing over

**Found by** the configuration and follow-up testers, both models.

**How it showed.** Asked at a cluster that was cut from the retired one, the command was accepted, and nearly all the objects
were lost while the heir was taking them. The same happened with no cut when two standbys were dark.

**Cause.** A cluster counted as dark if its leader did not answer the asking host, and a list as stuck if half of its members
were dark, though a holder alone can finish it.

**Fix.** Each cluster's answer to the survey names the clusters of which any host answers it. Abandoning is refused if anyone
hears the retired cluster, or if its heir does not answer. A list is stuck only [if it cannot
finish](abandon-refused-for-ever.md). Of two retired clusters of one name, one that is heard is spared.

**Cost.** One optional field. A cluster that runs must be switched off first, and the heir must have this release.

**Test.** `AbandonRefusedTest`.
