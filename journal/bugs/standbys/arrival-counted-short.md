# A repeat counted a record that had reached two racks, and its sender dropped the only full copy

**Found by** the follow-up tester, a model.

**How it showed.** A rack went silent just as records arrived by a move, a handover or an import. The sender was told that they
were there. When the other two racks were lost, so were the objects.

**Cause.** The save committed on two members and was answered `UNKNOWN`. Its repeat only saw that the record existed.

**Fix.** `Custody.secure` comes before any such answer. It confirms if the shard is fully replicated, and otherwise commits the
record again. A parcel leaves those records to be done alone, as it cannot hold all their states. Grants and reads have
[a fix of their own](../commands/unknown-write-shown-short.md).

**Cost.** While a rack is away, senders keep their copies, a handover does not finish, and an import is refused.

**Tests.** `ShortArrivalTest`, for each of the three.
