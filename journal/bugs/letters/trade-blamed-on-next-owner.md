# History named the next owner as the writer of an atomic write

**Found by** a model tester, on real hosts of 0.4.0.

**How it showed.** A server wrote three objects atomically and released them. Looks and the archive named the server that had been waiting for the last one.

**Cause.** A release and a grant can pass a prepared part. The part was stamped with whichever session owned the object when it was applied.

**Fix.** Preparing notes the writer in the head's stamp, under the part's ticket, and applying uses that. It is not in the envelope, because 0.4.0 refuses to restore an envelope with a field that it does not know.
So a part that 0.4.0 prepared, or that came from a backup, has no writer. The head is longer by a label and a name until the part is applied.

**Test.** `AtomicWriteTest.aPartThatIsAppliedUnderTheNextOwnerNamesItsWriter`. It holds the part back, since [the later answer](atomic-write-undone.md) would hide the bug.
