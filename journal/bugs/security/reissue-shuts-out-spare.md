# `certs reissue` shut out a cluster that had not joined yet

**Found by** a model tester, on real hosts of 0.5.0. The command made no file for a running spare, named it nowhere, and exited 0. The spare could then not be added.

**Cause.** It asked the hosts that the status lists, and that lists none of a cluster with no seat.

**Fix.** It goes by [the list of all known clusters](../erasure/erase-skips-retired-namesake.md), so it also reaches a retired one whose name is in use again. A spare that does not answer needs `--force`, as a joined cluster does.

**Cost.** A spare that is gone for good needs `--force` too, since nothing shows that it is.

**Test.** `ReleasedDataTest.reissuingMakesAFileForASpare…`.
