# A dry run misses the objects that a later `--keep-older` writes off

A model tester saw the second case once on real hosts. The first was found by a review, in the simulator.

**How it showed.**

- Of three clusters, a was put back, and c went dark before it had copied its objects to a's new seat. The dry run of c's abandonment named no protected class. After it and a's `--keep-older`, c's protected objects were `LOST`.
- Both of two clusters were put back, and a gave up before either had said `--keep-older`. Its dry run named no protected class. Its objects were then `UNAVAILABLE`, and `LOST` after b's `--keep-older`.

The manual describes both losses, and forbids the second order. But it says to read what would be lost in a dry run, and that only an abandonment or a give-up writes data off.

**Cause.** `Casualties` names what the change itself writes off. Here a standby's closed shards still count as copies, until it keeps the class and so gives them up. `--keep-older` does not tell of that write-off.

**Not built for 0.4.1.** A dry run could name the lists that have only such a standby left. Refusing the early give-up would not help the first case.

**Fix.** A dry run [counts closed shards as older](../../newest-copy-wins.md), and `--keep-older` names what it writes off.

**Test.** `NewestCopyTest.anAbandonmentNamesTheObjects…` and `aGiveUpBeforeAnyWord…`.
