# A log passes a quota that was lowered to its size, and a small one that 0.3.0 filled stays full

**Open**, as `compaction-passes-quota` and `upgraded-full-disk-stays-full`. **Found by** a review of the tests that 0.4.0 expects to fail.

**Cause.** A host stops saving while its quota still has room to grant every record and to compact. A lowered quota, or one that 0.3.0 filled, lacks that reserve. Neither loses data, and a higher quota ends both.

| Attempt | Result |
|---|---|
| Never compact past the quota | The log still passed it, and one that was past it never came back: `aLogThatIsPastItsQuotaComesBackWithinIt` failed |
| Segments of at least 64 KiB, so that files waste less of a small quota | The names still left no room. Each is counted twice, since the store cannot tell a deleted name from an empty object that may be granted |
| Refuse to start without the reserve | Not built. Grants and a compaction under way use the reserve up, so full hosts might not come back from a power cut. It would also stop a folder that serves reads and deletes today from opening |

**Tests.** `store.FullDiskTest.aLogThatIsAtItsQuotaDoesNotPassIt` and `recordsWithNoBodyLeaveRoomInAQuotaThatTheyHalfFill` are expected to fail.
