# The runbook gave up the last copies beside a dark standby

**Narrowed. Found by** a model tester, on real hosts, who tried [another fix](bug-two-put-back-lose-protected.md).

**How it showed.** c was destroyed and retired, and a was put back. `--keep-older` left the protected class to `config give-up`, which named no loss. When c was abandoned, all four objects of a were `LOST`.

**Cause.** The give-up relied on standbys without asking whether they answer.

**Fix.** It is refused while one is dark. Once that is abandoned, `--keep-older` keeps the class. Keeping it at once was not taken, as that undoes writes which a returning standby would bring back.

**Cost.** The cluster's other lost shards wait too, for up to the 66 minutes before an abandonment.

**What a second model tester found,** in one run each. In a group of three, the abandonment waited for the very shards that only the give-up opens, so neither was possible.
So the give-up is not refused if its cluster is the dark one's standby or heir, and that case still loses the objects. Nor is it refused while one host of the dark standby runs; that case has no test.

**Tests.** `PutBackUnnoticedTest.olderCopiesAreNotGivenUp…` and `aGiveUpDoesNotWait…`. `andItLosesNoProtectedObject` is expected to fail.
