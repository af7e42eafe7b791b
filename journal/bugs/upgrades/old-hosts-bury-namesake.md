# On 0.4.0's hosts, a restore advised options that did nothing

**Found by** a model tester, once. After the advised `--revive-erased --ids`, the command warned that the namesake was left out, said "1 objects restored", and exited 0.

**Cause.** Hosts of 0.4.0 revive nothing, which the command took for a missing archive. It also went by the release of the host that it asked, though any host may serve the object.

**Fix.** A restore that finds such names is refused, whatever its options, until every host runs 0.4.1. It names the objects and the upgrade.

**Not taken.** `--force` cannot accept it, since `--ids` needs that option anyway.

**Test.** `NamesakesTest.hostsThatCannotRevive…`.
