# A retired cluster that still ran kept its namesake closed after a power cut

**Found by** a model tester, on real hosts of 0.5.0. With every cluster up, the new cluster of that name waited for its witnesses for as long as was tried. It takes `cold-start: witnesses`.

**Cause.** A witness keeps one report and one era for each name. The retired cluster's reports took the new one's place, and looked like those of an original beside a copy.

**Fix.** Only a joined cluster asks a joined one for standing. So where a joined cluster has a namesake, a report that asks for none is the namesake's, and is not noted under the name. Its milestones are still kept, as they go by era.

| Not taken | Why |
|---|---|
| The sender's id in each report, and in the stored eras | It changes a stored format, and a retired cluster is often never upgraded |
| Keep every era of a name | A copy from before a rebuild would be vouched for |
| The retired cluster stops reporting | Nothing would then notice that its disks were put back |

**Cost.** The earlier cluster has no witness once its name is taken, so after its own power cut it needs an operator.

**Test.** `NamesakeWitnessTest`.
