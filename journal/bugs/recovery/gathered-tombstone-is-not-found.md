# A gathered tombstone said `NOT_FOUND` of an object that was made later, and lost

**Found by** a seed, 3 times in 400 on 0.5.0, once seeds could gather and give up in turn.

**How it showed.** A name was deleted in one cluster, and made again in another while a rack of the first was away. The first was gathered from that rack, and the second gave its shard up. After `--keep-older` the name was `NOT_FOUND`, so `create` started the player empty.

**Cause.** A kept tombstone became `LOST` only in a class with older copies. A gathering has every write, but may forget that a tombstone left.

**Fix.** It is `LOST` too if it may have gone to a seat that has lost records of the name.

**Cost.** Names that really were deleted need `acceptLoss` then. That takes another cluster's loss which the shard's own log does not rule out.

**Test.** `StrandedBesideARebuildTest.aGatheredTombstoneIsLost…`.
