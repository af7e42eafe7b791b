# A rebuild undid writes on a substitute that had been declared lost earlier

**Found by** a tester of the rebuild, a model.

**How it showed.** A host was down, and its rack mate took writes as a substitute. That was destroyed and declared lost, and then the other racks. The first host's older states were served.

**Cause.** If the open term was short of members, a disk had only to reach the last *settled* term. A full term in between had saved without ever settling.

**Fix.** The map keeps the last term that could save, and a disk must have reached that.

**Cost.** One field for each shard.

**Test.** `RebuildTest.aWriteOnASubstituteThatWasDeclaredLostEarlier…`.
