# Unmapping a file closed its channel, and the second time made zeros of it

One host of 450 stopped under plain load, in compaction, with a `ClosedChannelException` (a model's run of 76f23d58).

**Cause.** Three steps, each harmless by itself.

1. The threads that read for compaction used a file's mapping, which another thread closes when the host goes idle or the file is deleted. That was thought safe, as a shared arena throws at a late reader. But HotSpot also sets the interrupt flag of a thread that is inside the mapping at that moment.
2. That thread's next `FileChannel` read closes the channel for everybody, and `LargeFile.tryRead` hid the exception.
3. The core's next read failed, and `BadPages` took that for the device. It stopped the host and left an `UNREADABLE-` note, which nothing ever removed.

So a second hit on the same file did not stop the host: every page "failed", and the whole segment read as zeros. Checksums kept those from clients, but sound records counted as damaged on that replica.

**Fix.** Only the core's thread reads a mapping, and it has dropped the mapping before another closes it. A closed channel is never a bad page. A start reads each file that has a note, and removes the note if that works or the file is gone.

The last part clears the notes that 0.4.1 left wrongly. They would have made zeros of the first real fault, even a loose cable, which [the first stop](K29-failed-read.md) exists to prevent. A true note of a fault that had passed did the same, and so did one whose file's name was used again.

| Not taken | Why |
|---|---|
| Clearing the flag in the reading thread | It rests on when HotSpot delivers the interrupt, which nothing documents |
| Counting readers, and closing after the last | It keeps mapped reads for other threads, but they are off the request path, and it adds a lock to a class that needs none |
| A new name for notes, ignoring 0.4.1's | A disk that is really bad would stop its host once more, and true notes would still last for ever |

**Cost.** Other threads make a system call for each read. A start reads up to 32 MiB for each note. A page that fails only now and then may stop its host more than once.

**Since changed.** That system call was dearer than it looked. Compaction reads record by record, about once for each cycle, and [a profile](../../cost-of-0-5-0s-fixes.md#the-profile) put it at 2.6 to 3.7 µs. So a mapping now counts its readers after all, in one atomic number, and the last of them closes it.

**Tests.** `FolderDiskTest.unmappingBesideOtherThreadsReadsClosesNoFile` failed in five of seven runs before the fix, two of them with zeros. `aClosedChannelIsNoBadPage` and `aStartRemovesTheNotesOfFilesThatAreSoundOrGone` do not depend on the race. A real host removed a planted note at its start, and one on a device with a bad sector still stopped only once. The race itself was not provoked in a running host.
