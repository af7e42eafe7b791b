# A spare cluster that was rebuilt before it had a configuration refused its replacements

**Found by** seed 1470, in a sweep by a fixer, a model. Later commits shifted that run, and it passed with nothing fixed.

**How it showed.** A spare lost two hosts of three before it had heard of its group, and was rebuilt. It stayed at "it has found no group yet", and the empty hosts never joined it.

**Cause.** Each waited for the other. A cluster follows the group that most of its outside `--join` addresses are in. The lost hosts had left the roster, so their addresses now counted
as outside ones, and against the group. And a blank host joins no cluster that is in no group while one of its own seeds is in one.

**Fix.** An address of a host that was declared lost counts only if it answers for some cluster (`SeedPoll`). So the vote is what it was before the loss.

**Not taken.** Letting a blank host join such a cluster. That is how [one joined a stranger](../rollbacks/K10-blank-host-joins-foreign-group.md).

**Cost.** None. Such an address no longer holds up a founding either.

**Test.** `RebuiltSpareTest`. Both cases failed before.
