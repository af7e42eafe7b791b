# A disk with no inodes left stopped a host, at every start

Found by the tester of libraries, a model.

**How it showed.** Another program took the last inodes. Saving a small file failed with "No space left on device", and the host exited with 70.

**Cause.** A failure counted as a full disk only if under 1 MiB was free.

**Fix.** The system's own words for no space, or for a user's quota, count too. The host then gives up `RESERVE`, whose inode is enough for each small file's draft, and after that waits.
The JDK gives no error number, so in a locale that translates those words the host still stops.

**Test.** `RoomTest.aDiskCanBeFullWithBytesToSpare`.
