# Both clusters of a group of two gave up a directory shard, and a name got a second home

**Found by** the docs, which admitted it; a model wrote the script.

**How it showed.** Objects that were owned in one cluster were created again in the other, and both owners saved.

**Cause.** Each keeper of two that forgot answered blank, trusting the other to have the entry. Only the loss of a lone keeper
was recorded.

**Fix.** By [the rule for members that are gone](two-give-ups-never-end.md) the list is written off for those names, and the
seats are asked before such a name is taken for new. A seat pins its shard before it answers, so no later primary acts on a lost
decision.

A write-off also voids the entries that survive it: each entry carries the write-off after which it was voted on. Too few
keepers have a survivor for every ballot to meet it, so two claims could have got two homes for a name that was decided and
never created.

**Cost.** One optional field. A search for such a name asks every cluster, for good, and a new one cannot be created while a
cluster from before the loss is dark. If a possible home is gone too, a new name is `LOST` until `acceptLoss`: nothing can tell
it from an old one.

**Test.** `GoneKeepersTest.aNameThatBothKeepersForgotKeepsItsHome`.
