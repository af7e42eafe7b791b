# The runbook gave up the last copies beside a dark standby

**Found by** a model tester, on real hosts, who tried [another fix](../rollbacks/two-put-back-lose-protected.md). A second found the deadlock and the standby with one host left, and a review the retired cluster.

**How it showed.** c was destroyed and retired, and a was put back. `--keep-older` left the protected class to `config give-up`, which named no loss. When c was abandoned, all four objects of a were `LOST`.

**Cause.** The give-up relied on standbys without asking whether they answer.

**Fix.** It is refused while one does not answer, whether its own cluster is joined or retired. Once that standby is abandoned, `--keep-older` keeps the class.
An abandonment for which such a give-up waits does not wait for the handover. One method says which standbys those are, for both, so neither can wait for the other.
That loses nothing, since [a list that can finish without the cluster still does](abandon-behind-a-stuck-sweep.md).

| Tried, or not taken | Outcome |
|---|---|
| Refusing only if no host of the standby is heard | With two of its three hosts dead, all four objects were `LOST` |
| Refusing, with the abandonment as it was | In a group of three, that waited for the shards that only the give-up opens. Neither was possible |
| Letting the give-up go on if its cluster is the dark one's standby or heir | No deadlock, but on real hosts the abandonment wrote off the objects of both |
| Keeping the class at once | Not taken: it undoes writes that a returning standby would bring back |

**Cost.** The cluster's other lost shards wait too, for up to the 66 minutes before an abandonment. So do the protected objects of a sound cluster whose standbys are these two, as in any group of three.

**What is still lost.** If c went dark before it had copied its objects to a's new seat, they are `LOST` with it: [one sound standby of two proves nothing](../rollbacks/two-put-back-lose-protected.md). [No dry run names them](dry-run-misses-later-loss.md).
An operator who gives up after the abandonment, without the `--keep-older` that the refusal named, loses a's objects too.

**On real hosts,** one run each. a kept its older states beside a standby that was off, one with a host left, and in a group of three where c went dark before or after `--put-back`. When c returned instead, every write did.

**Tests.** `PutBackUnnoticedTest.olderCopiesAreNotGivenUp…`, `norBesideOneThatHasOneHostLeft`, `norByAClusterThatIsRetired`, `norBesideOneWhoseHandoverWaitsForThem`, `ifThatReturnsEveryWriteDoes` and `itsAbandonmentLosesNothing…`.

**Replaced** in 0.5.0 by [the newest copy](../../newest-copy-wins.md). Its tests are now in `NewestCopyTest`.
