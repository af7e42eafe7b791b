# A rebuild never ended while another joined cluster was dead

**Found by** the tester of the rebuild's fixes, a model. The models that first built it had listed the same as a limit: a recovered cluster can be blocked by one dark one.

**How it showed.** The rebuilt cluster never opened, the healthy one lost its standing, and `--ignore-silent` wrongly said that the rebuild went on.

**Cause.** `Relearning.poll` waited for every joined cluster, and the operator's word covered only spare and retired ones.

**Fix.** `status` names the silent joined clusters too, and `--ignore-silent` covers them. The word is now about the clusters that are silent when it is given,
and names them; it had covered any that fell silent later. It is refused, with the way out, if no majority would be left.

**Why it takes a word.** In one run the dead cluster and the lost hosts decided nothing. In another they retired the third while it was cut off. Those who are left hold the same in both.

**Cost.** Until the word is given, the healthy cluster of three has no standing.

**Tests.** `UnknownToTheSurvivorTest.whatADeadClusterVoted`; `ForgottenVotesTest.theWordCoversOnly…` and `noWordMakesAMajority`.
