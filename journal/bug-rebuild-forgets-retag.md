# A rebuild serves older states after a lost host changed its rack

**Open.** Found by the tester of the rebuild's fixes, a model. With the survivor down, a fourth host was restarted in a new rack, so saves went on without it. After the rebuild all 12 objects were older, six of them `survive: cluster`.

**Cause.** `OlderTables` asks whether the lost hosts could have saved alone, by the tags that the survivor last knew.

No fix has been tried. The tester's idea is to doubt a class whenever as many hosts are lost as it has replicas, unless the survivor can show that it was there to the end, and always to ask the standbys.

**Test.** `UnknownToTheSurvivorTest.aHostThatChangedItsRack`, which is expected to fail.
