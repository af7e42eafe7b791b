# A restore that was run again kept the first run's `--revive-erased`

**Found by** a model tester, twice each way on real hosts.

**How it showed.** A restore warned that an erased player would come back. The operator stopped it, and ran it again without `--revive-erased`. She came back, and it exited 0. The other way round, a namesake was left out though the second run asked for her.

**Cause.** The first run puts its choice in the configuration. A run under the same name goes on with that, keeps the objects already put, and does not judge namesakes again. The name lacked the choice.

**Fix.** The name says whether the option is given, and if so, whether it revives namesakes and whether any archive is named. Another choice is another restore. A whole one with `--overwrite` is judged anew and rewrites every object in a new era. Any other is refused, and told to give the options as before.

Release 0.4.0 adds nothing to the name. So a run with the option that cannot replace a restore may finish one of the plain name.

**Tried.** With the choice also in the name of the look at an empty group, `BadDeployTest` failed: a look under the plain name could not be finished. A look puts nothing, so it keeps that name.

**Not taken.** Hosts could compare the choices. But the command would then start anew without judging namesakes.

**What was left.** The name did not say [what the archives leave out](../erasure/resumed-restore-keeps-erased.md).

**Cost.** The command of 0.4.0 can replace a restore that 0.4.1's began with the option, but not finish it.

**Test.** `NamesakesTest.aRunWithoutTheOptionDoesNotFinishOneThatRevives`.
