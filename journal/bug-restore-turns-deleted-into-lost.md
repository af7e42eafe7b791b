# A restore turns some deleted escrows into `LOST`

**Open, with no test.** Found by the tester of the listings' fixes, a model: 54 of 60 deleted escrows that had once passed through an abandoned cluster.

**Cause**, from reading. It comes of [keeping lost ids lost](bug-restore-turns-lost-into-not-found.md). The last home removes its tombstone before the first home asks, so the latest record left is the pointer to the abandoned seat.

No fix has been tried. The earlier one stays: the bug that it ended duplicated items, and this one makes a trade wait.
