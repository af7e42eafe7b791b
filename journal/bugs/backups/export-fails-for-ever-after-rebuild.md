# After a rebuild, pointers to deleted ids made export and list fail for good

**Found by** a tester of the rebuild, a model.

**How it showed.** `export` and `object list` said that ids were on their way between clusters, long after those had been deleted and forgotten.

**Cause.** A rebuilt seat that had no record of an id still committed a pointer to any record that another seat had. It was on no trail, so nothing removed it.

**Fix.** It commits one only if some seat points to it, or does not answer.

**Not taken.** Asking nobody once the lists have finished, as the tester suggested. The seat may have forgotten that the object came and went on, and
a sweep meets no missing record.

**Cost.** None.

**Test.** `RebuildTest.aSeatThatAnObjectNeverCameTo…`.
