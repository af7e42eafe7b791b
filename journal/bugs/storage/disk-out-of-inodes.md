# A disk with no inodes left stopped a host, at every start

Found by the tester of libraries, a model.

**How it showed.** Another program took the last inodes. Saving a small file failed with "No space left on device", and the host exited with 70.

**Cause.** A failure counted as a full disk only if under 1 MiB was free.

**Fix.** The system's own words for no space, or for a user's quota, count too. The host then gives up `RESERVE`, whose inode is enough for each small file's draft, and after that waits.
The JDK gives no error number, so in a locale that translates those words the host still stops.

**Cost.** None.

**Test.** `RoomTest.aDiskCanBeFullWithBytesToSpare`.

## In other languages

The words were matched in English, so a host in a German locale still stopped. `NoRoom` now asks the C library for its words for the two errors.
Trying to create a file was not taken as the test: a dying disk fails that too, and would be waited on for ever.
`RoomTest.whateverLanguageTheSystemSpeaks` fails without it, on a system that has German.
