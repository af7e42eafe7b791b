# A rebuild called a shard lost though the surviving rack had all its writes

**Found by** the tester of the rebuild's fixes, a model, twice of two: 4 of 8 shards were lost, and only `give-up` was left. The loss was told, and no answer was older.

**How it showed.** A rack of two lost power, and objects were claimed meanwhile. One host was back first, and stood in for the other. Before it had been filled, the other racks were lost.

**Cause.** The substitute had the latest term. Its rack-mate could fill it up to where the short-handed terms began. The rest held only grants and releases, which a rebuild may forget,
but only a disk that had been a member before could forgo such a gap.

**Fix.** Each disk keeps the ranges in which it is sure to have every acknowledged whole record (`Replica.unheard` is the rest), in place of one flag. Before its term begins, a rebuild's primary that has gaps
takes every record of every surviving disk (`copying.Gathering`). If their ranges together leave nothing out, it does without its gaps.

**Wrong guess.** The first design was to forgo any gap that lies wholly in short-handed terms. That loses objects silently. A page of a copy passes over a record that was granted later, so
a substitute can cover the position of a write and have the record only in its gap.

**The same mistake elsewhere,** by reading, and with no scenario:

- Another half-filled disk would have counted on the forgotten grant in the same way, and become complete without the record. The horizon now passes the gaps, so it copies everything again.
- A full term can acknowledge its starting tail and write nothing, and was then left out of the history. It now stays (`HistoryTest.unlessItMayHaveAcknowledged…`).

**What it missed at first,** found by the storage tester, a model, under load. A rack-mate that is named as substitute just before it goes down too leaves a full term that never opens.
Its starting tail counted as possibly acknowledged, and no survivor had it. A primary now marks each term after the last that opened as short-handed.

The same tester tore the rack-mate's last write. A disk in doubt was not believed to have its own term's records. Where records are vouched for it now is, since each acknowledged one
is followed by another write, with a mark of its own. A ruined record on the rack-mate has [an entry of its own](../storage/ruined-rackmate-loses-shard.md).

**Cost.** Such a shard opens after one copy from each surviving disk. A disk that is behind drops its own copy when it next joins. Two optional fields.

**Tests.** `SplitOverARackTest.alsoIf…` and the four `andIf…`. The `disaster` seeds no longer let the operator give up a shard that is lost in this way.
