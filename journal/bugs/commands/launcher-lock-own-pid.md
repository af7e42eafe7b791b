# A host in a container, killed during its first start, never started again

**Found by** the libraries tester, a model, in a namespace where each start has the same process id.

**Cause.** `bin/tenure` broke its lock only if the process that it named was gone. The next start had that very id, and waited for itself in silence.

**Fix.** A lock is broken if it has not been touched for a minute or two; its holder touches it every 5 s. A
wait of over 5 s says so. At first it was also broken if it named the process that waits, which was [a bug of its own](launcher-two-containers.md). `flock` would be simpler, but macOS lacks it.

**Cost.** None.

**Test.** `LauncherTest`.
