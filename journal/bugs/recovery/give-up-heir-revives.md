# A retired cluster that returned after its heir's give-up revived old states

**Found by** the testers of configuration, backup and combinations, all models.

**How it showed.** The heir had taken objects over, and then lost their shards. When the retired cluster came back, its outdated
records were granted, some beside a live owner.

**Cause.** An heir doubts an earlier record only if it has passed a lost list on the way. The list that lost shards finished
within seconds, and was dropped.

**Fix.** A list with a write-off stays in the chain, finished or not, until those before it have gone, and heirs and backups
look at it. For chains that 0.3.0 has pruned, the loss itself raises the doubt.

**Tried, or not taken.** Keeping the list unfinished would do too, but its cluster could then not be switched off while the
earlier one is stranded.

**Cost.** None of its own.

**Test.** `GoneHoldersTest.aClusterThatReturnsAfterItsHeirGaveUpRevivesNothing`.
