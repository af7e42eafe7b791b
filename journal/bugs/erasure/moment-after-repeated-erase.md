# A moment lacked the next object of a name that was erased twice

**Found by** a model tester. The object was `NOT_FOUND` after the restore.

**Cause.** The second `erase` row follows a hidden one, which looked like a hole.

**Fix.** An `erase` row is never after a hole. A moment also lists each object that lacks a change from more than 5 s
before it, and its restore then needs `--force`.

**Test.** `MomentRestoreTest.itKeepsTheNextObjectOfANameThatWasErasedTwice`.
