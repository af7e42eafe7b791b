# A rebuild served states older than acknowledged writes

**Found by** one of the core, configuration and follow-up testers, all models.

**How it showed.** Of four racks one was down for seconds, while its substitutes took writes. The other three were lost. Twelve of sixteen objects were then granted with their earlier state, though the standbys of half had the later.

**Cause.** Disks were compared with the last term that the survivor knew of.

**Fix.** All that can be known is whether the lost hosts *could* have saved alone. The placer is asked that for each class, under its rules
then and now. If so, each shard that had a lost member is listed as lost. A shard whose members all survive, in the very term that the map
has, was never theirs, and opens. `config give-up` then reads the standbys or says `LOST`; `cluster recover --keep-older` serves the
survivors' copies of classes that have no standby.

**Not taken.** Having the operator choose before the rebuild: the documented command would have stopped working, and the choice is better made
with the lost shards in view.

**Cost.** Where enough racks are lost, an operator must choose even if the survivors were there to the end, since nothing shows that they were.

**Test.** `RebuildTest.whereTheLostHostsCouldSaveAlone…` and `orUntilAnOperatorKeeps…`; `SuccessionTest`.
