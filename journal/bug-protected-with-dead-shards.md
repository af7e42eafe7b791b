# A class is called protected while a standby has shards with every replica down

**Open, with no test.** Found by the tester of the commands' fixes, a model, twice of two. That standby was then picked as heir over a healthy one, and 9 of 32 objects stayed `UNAVAILABLE`.

**Cause.** `SavingTables.saves` looks at lost shards and unmet placements. A shard that is only out of reach keeps its placement, so it is neither. By reading, `Previews.preview` misses it too. No fix has been tried.
