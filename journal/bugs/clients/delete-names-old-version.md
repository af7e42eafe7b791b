# A delete was refused after an atomic write and an unknown save

**Found by** a model tester's reading, and then shown by a test. The delete ended `WRONG_VERSION`, and the object was only released.

**Cause.** After an atomic write a delete must name the present version. Both libraries named the last that they knew, though a later write of unknown outcome had been saved.

**Fix.** Such a delete first settles that write, as a read does. If it cannot, the delete fails and releases the object. Other deletes wait for nothing.

**Test.** The conformance case `deletesAfterAnAtomicWriteThoughALaterWriteIsUnknown`.
