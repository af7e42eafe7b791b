# A witness that was cut off vouched for what it did not see

**Found by** the tester of the rebuild's fixes, a model, by reading; then shown in the simulator.

**How it shows.** One rack goes down. Its cluster is cut off from every other, later or at most 9 s earlier. During the cut a host is added, or racks or rules change, so that saves go on.
The working hosts are destroyed before the cut ends. A rebuild from the first rack serves older states, with no `--keep-older`.

**Cause.** Take a second run, in which the working hosts are destroyed at the moment of the cut. The survivor's disk and everything that the other clusters have heard are the same in both.
In the second, one rack of three is promised to have every write, and the plain rebuild serves it.

**Attempt.** The [fix for absent witnesses](rebuild-believes-absent-witness.md) covers a witness that was off, and a cut that the survivor saw.

**Fix.** No witness vouches any more. What it has heard can only overrule the operator's `--unchanged`. See [the two questions](../../rebuild-questions.md).

**Test.** `UnknownToTheSurvivorTest.aChangeDuringACutThatItDidNotKnowOf`.
