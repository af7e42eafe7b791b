# `--keep-older` keeps no protected class where `--unchanged` cannot be said

**Open.** **Found by** a model tester, on real hosts.

**How it showed.** One cluster was put back, and its standby was rebuilt by an operator who could not say `--unchanged`. `--keep-older` in both left the protected class lost, and the give-ups then made its objects `LOST`, though both had them.

**Cause.** [A standby that awaits `--unchanged`](bug-all-put-back-loses-protected.md) counts as having later copies, even once its own operator says `--keep-older` instead. The version before that rule kept them.

**Not tried.** It should count so only until that word, which the rebuild's `trusted_in` records.

**Test.** `PutBackUnnoticedTest.aStandbyThatCannotSayUnchanged…`, which is expected to fail.
