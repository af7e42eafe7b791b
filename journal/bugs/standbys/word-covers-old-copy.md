# `--resume-without` covered a folder that had been copied back

**Found by** a model tester, on real hosts. After one more restart, older states were granted in two runs of eight.

**Cause.** In a fix for 0.4.1, only the first process remembered that its folder was a copy.

**Fix.** The identity file does, and the word covers only later terms. [`resumed-cluster-grants-nothing`](../recovery/resumed-cluster-grants-nothing.md) has the mechanism and its cost.

**Test.** `AbsentVoterTest.norDoesASecondWord…`.
