# One ruined record on a substitute's rack-mate made a rebuilt shard lost

**Found by** the storage tester, a model, by reading, and then shown in the simulator.

**How it showed.** [A shard was split over a rack](../recovery/rebuild-loses-shard-split-over-rack.md), and the other racks were lost. The disk with the older records could not read one's key. The whole shard was `LOST`.

**Cause.** A gathering primary took no ruins. So a source that had one could not say that it had given everything, or that key would have been `NOT_FOUND`.

**Fix.** The primary notes each source's ruins. If the other sources leave nothing unheard, it ignores them. Otherwise it takes them as it does without its gaps, and only their keys are refused.

**A first version** took each ruin as it came, and passed the test. But until the horizon has passed it, a page from a third disk could have removed it without bringing the record. And a shard that
did not need that source would have waited for a `give-up`.

**What it missed at first,** found by a tester, a model. A ruin was taken even if the primary had that record or a later one, and then kept the shard from being copied. Such a ruin is now left out, even one that came with an ordinary copy
(`andNothingIfItHasBeenSavedAgainSince`).

**Cost.** Such a shard's older records are on its primary alone until the record is given up, since a disk gives nothing below its horizon while it has a ruin there. With over 1,024 ruins it is still lost.

**Test.** `SplitOverARackTest.aRuinedRecordOnTheRackMateCostsOnlyItself` failed before.
