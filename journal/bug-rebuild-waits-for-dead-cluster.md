# A rebuild never ends while another joined cluster is dead

**Open.** Found by the tester of the rebuild's fixes, a model. The rebuilt cluster never opened, the healthy one lost its standing, and `--ignore-silent` wrongly said that the rebuild went on. Release 0.3.0 serves nothing there either.

**Cause.** `Relearning.poll` waits for every joined cluster, and the operator's word covers only spare and retired ones. No fix has been tried.

**Test.** `UnknownToTheSurvivorTest.whatADeadClusterVoted`, which is expected to fail.
