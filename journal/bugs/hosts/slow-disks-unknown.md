# On disks that take two seconds to sync, a save can end `UNKNOWN`

**Open. Found by** a model tester, as the rest of [a larger bug](slow-syncs-stop-saves.md).

**Cause.** A save waits for four to eight syncs in a row, and a client gives up after 15 s. Its owner keeps the object, and a repeat settles the save.

No code was run for these:

| Way | Why not |
|---|---|
| The host says that it is still committing, and the client waits on | The manual of 0.4.0 says that a call ends at its timeout, so games may count on that |
| Fewer syncs | The second mark and the vouch each prevent a loss |

**Test.** `SlowReplicasTest.orTwo` is expected to fail.
