# A partial restore can duplicate items (open)

**Found by** the docs, which admitted it.

**How it shows.** Ann has a sword in the backup, and gives it to Bob. A restore of Ann alone leaves both with it.

**Why it cannot be fixed.** A state is bytes to Tenure. Take two runs with the same calls and the same bytes, from two games. In one, Ann's write and Bob's are a trade. In the
other, a bad deploy ruined Ann's inventory and Bob bought a sword. Restoring Ann alone is wrong in the first, and in the second it is what the command is for.

| Considered | Why not |
|---|---|
| Restore every object that shared a session with a chosen one | It must change only what was chosen. One game server links all its players, so that is a whole restore |
| Refuse if any other object has changed since the backup | It is then allowed only where a whole restore does the same |

The same two runs defeat an import of an export, and `--keep-older`. Each puts an earlier Ann beside a later Bob, and only the game knows whether that matters.
Trades by letter or atomic write leave tickets, but only until they are finished, and most need neither.

A partial restore is refused without `--force`, and the refusal says why.

**Test.** `BadDeployTest` holds the refusal, and `RestoreLimitsTest.aPartialOnePutsBack…` what `--force` does.
