# A witness that was off vouched for what it did not see

**Found by** the tester of the rebuild's fixes, a model.

**How it showed.** In a group of two, the other cluster was off while a spare took a dead rack's place and writes were acknowledged. After a rebuild from
the dead rack, 16 of 16 objects were granted with older states, with no `--keep-older`.

**Cause.** A witness vouched if it had ever been told anything. But a cluster saves on without its witnesses.

**Fix.** A witness vouches only if it was told during its present watch, the time for which its leader has led without a break. Its replies about standing name the watch,
and a new one is told everything again. A cluster also logs which witnesses it cannot reach, and its survivors do not believe those.
[A cut that they did not see](rebuild-believes-cut-off-witness.md) stayed open.

**The same mistake elsewhere.** By reading: a host that starts from a snapshot sees only the open terms, so a witness that came back would not be told of an earlier one that had saved.
It now reads `earlier_saving_term` too. That has no test: in the one that was tried, the restarted hosts still knew the term without it.

**Cost.** Survivors that all restarted need `--keep-older` if every other cluster has changed its leader since the loss, or was out of reach when they went down. One commit when a cluster goes dark, and one when it is back.
At first it also [doubted survivors needlessly](rebuild-doubts-witness-after-a-cut.md) after a cut had ended.

**Since replaced.** Witnesses no longer vouch, and this fix went with that. See [the two questions](../../rebuild-questions.md).

**Tests.** `UnknownToTheSurvivorTest.aChangeThatTheOtherClusterWasOffFor` and `aChangeDuringACutThatTheSurvivorKnewOf`.
