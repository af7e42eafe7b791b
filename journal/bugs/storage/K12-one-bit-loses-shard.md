# One flipped bit in an old frame lost a whole shard of one replica

The docs admitted it as a limit, and a tester, a model, showed it on real hosts.

**Cause.** A frame whose header, key or head fails its checksum cannot say whose it was, so replay drops the replica whose chain it breaks.

**Fix.** `FlippedBit` finds one wrong bit from the checksum, in one pass over the front, for replay and for every read. The 80 bits of the checksum and the lengths are tried one by one.
CRC-32C never takes two wrong bits for one. A ruined sector passes for one with a chance of the front's bits in 2^32: about one in five million for a record,
but one in ten thousand for 48 KiB of rows, so those must also have possible positions. States are not corrected, as for 4 MiB that chance is nearly 1%.

**Cost.** Nothing on a sound read. The bit stays wrong on the disk until a compaction frees or moves the frame. More damage than one bit still loses a lone replica.

**Test.** `FlippedBitTest` flips each bit of a front. Other tests that need a damaged head now flip two bits.
