# A cancelled mint stayed if its undoing failed while the session lasted

**Found by** a model tester. Ten mints committed and their answers were lost. One of three hosts was killed, and the game cancelled them.
With the host back after 7 s, Java and Python left all ten objects, under ids that nobody knew. After 25 s, so did C++.

**Cause.** The delete was refused with `RULES_UNMET`. Only a session that had ended handed the id to the deletion that repeats.

**Fix.** All three clients also hand it over when the withdrawal or the delete ends with a failure that may pass. Both of those runs then left none.

**Cost.** While the class cannot be saved, each such mint is claimed, refused and released about once a second, and a close waits until its timeout.

**Tests.** `RepeatTest.aMintIsUndoneThoughItsDeletionIsRefusedWhileTheSessionLasts`, and the conformance suite's two cases that end in `IsRefused`.

[A grant that came despite the cancel](late-cancel-leaves-mint.md) and [a close during a mint](close-leaves-open-mint.md) were bugs of their own.
