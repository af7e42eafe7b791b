# A rebuild within a retired cluster's minute granted objects beside their owner

**Found by** the tester of [the minute to save](../ownership/minute-to-save.md), a model. It came with that fix, and was in no release.

**How it showed.** A cluster was retired alive. Three of its five hosts were cut off with a game server, and the other two were rebuilt. The heir granted 12 of 20
`survive: cluster` objects after about 30 s, while their owner held them until 60 s.

**Cause.** The rebuilt holder had forgotten its owners, and answered a recall with "not owned". The heir waited out the minute only for a holder that did not answer.

**Fix.** `Heir.read` waits for a rebuilt holder as for a silent one.

**Tests that showed nothing.** The first wiped three hosts of four, and passed without the fix too. A second, with five racks of one host, saw no early grant either, and its owner
stopped at the short isolation limit. Why neither was granted early was not traced. The third has the tester's racks and the default settings.

**Cost.** Such a cluster's `survive: cluster` objects wait 77 s from the retirement.

**The test went blind** once the minute was [made of leases](../ownership/parting-wait-too-long.md): an owner that reaches nobody now stops first. The rule is still needed where the lost hosts reach one cluster, which
renews their standing, and the heir reaches only the survivors. The cases also claimed with `wait` for a while, which asks the owner to let go. They claim with `fail` again, and allow `OWNED` only while the owner holds.

**Test.** `MinuteToSaveTest.orOnlyOneThatIsNotTheHeir`. Without the fix it fails `OWNERS_NEVER_OVERLAP`.
