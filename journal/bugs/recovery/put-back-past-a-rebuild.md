# A snapshot from before the cluster's last rebuild lost every object

**Found by** a model tester, on real hosts of 0.5.0.

**How it showed.** A cluster had a clean rebuild, and was later put back to before it. After `--keep-older`, 20 objects of 20 that the snapshot had were `LOST`. A gathering, a give-up or an earlier put-back did as well.

**Cause.** Each of those gives the cluster a new seat, and its handover moves every record to the key of the next list. The snapshot had them under a list that was finished, which no heir reads, and the next sweep removed them.

**Fix.** In a table whose older copies are kept, such a record counts as part of the next unfinished list, if the cluster holds that (`Leftovers`). The first form skipped other holders, and by reading could hide a stranded heir's later copy. `aLeftoverDoesNotHide…` tells that story, but passes with the first form too, so it does not yet guard the rule. So it is swept, read and verified like any other older copy, and stays until that list is finished. A minted id is left out if the same disks show that it may have been deleted and forgotten.

**Cost.** A look at the seat's lists for each record that a sweep meets, in a group that has had a rebuild.

**Test.** `PutBackPastAHandoverTest`.
