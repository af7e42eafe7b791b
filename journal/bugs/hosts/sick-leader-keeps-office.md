# A leader that was set aside kept its office

**Found by** a model tester, in the logs of a run on real hosts.

**How it showed.** A host whose syncs took 900 ms was elected while the others restarted, and led for eight minutes. With a host lease of 3 s, every host lost its lease about 200 times.

**Cause.** A sick leader gives way once its verdicts are committed, which it judged by comparing those that stand with those in the log. The log still had one on a process that had restarted.
That had lapsed, which takes no commit, so the two differed until some other verdict changed.

**Fix.** Only the verdicts that stand are compared, on both sides (`VerdictMachine.saved`).

**Wrong guesses.** That a host which is elected while set aside never thinks of leaving: its roll call makes it. A first version took a lifted verdict for a lapsed one, and so never committed the lifting. `HungDiskTest` caught that.

**Cost.** None.

**Test.** `SickHostsTest.aHostThatIsElectedWhileItIsSetAsideGivesUpItsOffice`.
