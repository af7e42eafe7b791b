# A write that was under way as a rule was bent said that it was within the rules

**Found by** a model tester, on real hosts of 0.5.0. A rack of three went silent and was declared lost. Of 32 writes that were then saved in two racks, 26 said `relaxed` false.

**Cause.** The flag was read when the write began, and the write committed in a later term.

**Fix.** `ObjectCall` sets it for every kind of write, if the members bent a rule at the call's start or at its answer. The answer alone would miss a write that waited for a standby while the layout was mended. It costs two reads of a field.

The flag speaks of the object's own shard, and for an atomic write of the first object's. Updates, posts and standbys' copies have none.

**Test.** `BentUnderWayTest`.

**The first fix stopped hosts.** It asked the shard for its handle at the answer, which throws once the primary has moved, as it may while a write waits for a standby. The rehearsal for the start-up cache met that within minutes. The call now keeps the handle (`AnswerOfAFormerPrimaryTest`).
