# A host that filled up with its own records never compacted again

Found by the storage tester, a model.

**How it showed.** Objects were saved until the hosts refused, then each was granted once, and all were deleted. The log went past its quota and freed nothing. On a real file system
of that size, no delete could be written.

**Cause.** A record's first grant after a save writes its head again, and the reserve did not count those heads. Once less than a checkpoint was left no compaction started, and only a compaction frees anything.

**Fix.** `Compactor` works the reserve out afresh, with the heads, and hurries below it. A compaction may pass a quota by its own working room, unless a `freedisk` bound is being kept.

Reading and the tests then found three more ways to the same end:

- States larger than a segment passed the reserve before the refusal took hold. It now has a sixteenth of the records for those, up to 96 MiB.
- Records that hold no state, such as the directory's, could still be added without end. They are refused once they have taken a quarter of the working room.
  The guess that this let empty objects be created was wrong: those were refused already.
- With segments of 4 KiB every file wastes as much as it holds, and a compaction ran out of room halfway. That page is now counted.

**Cost.** Capacity: a head for each record that has not been granted since its save, and that sixteenth. A file system that is already full must be enlarged.

**Tests.** `store.FullDiskTest`, `NotesOnAFullDiskTest` and `objects.FullDiskTest.newObjectsAreRefused…`.
