# A moment told an erased object from its name's next one by clocks

**Found by** a review.

**How it showed.** With the eraser's clock behind, all who had sent the object a letter were set back to before it. With a host's clock ahead, a letter to the next object of that name was split.

**Cause.** No step waited for a name whose erasure's time was after the base's, and all waited for any other.

**Fix.** It goes by tickets. A step that an erased name lacks was erased, unless the base has the name's next object or some later file has that ticket.

**Not taken.** Listing the known erasures in each base does nothing for older bases, nor for a name that is made again after the base.

**Cost.** For each such name, a build looks through all the files since its base. A step of the next object that no archiver has stored yet is still taken for an erased one.

**Tests.** `SoundnessTest.aLetterToAnErasedObject…` and `aLetterToTheNextObjectOfThatName…`.
