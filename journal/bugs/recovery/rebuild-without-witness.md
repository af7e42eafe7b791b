# Survivors that were cut off were believed where no other cluster could speak

**Found by** the model that fixed [the other forms](rebuild-forgets-class-change.md), as what that fix leaves.

**How it shows.** In a group of one, a rack is cut off and runs on. The others get a new host, a new rack or a relaxed class, save, and are destroyed. The
rebuild serves the older states. In a larger group they must have been cut from every other cluster too.

**Two runs.** In one, two racks lose power for good at 12:00. In the other they are cut from the third at 12:00, change and save, and lose power at 13:00.
The third hears nothing from 12:00 on in both, and there is nobody else to ask. In the first it is promised to serve every write after `--rebuild`.

**Fix.** Only the operator knows which run it was, so the rebuild asks. See [the two questions](../../rebuild-questions.md).

**Test.** `UnknownToTheSurvivorTest.theSameWhileItRanOnCutOff`.
