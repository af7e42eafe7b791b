# One unreadable page stopped a host at every start

Found by a tester, a model, from reading the code. It has not been run on a failing device.

**Cause.** Any failed read ended the process, and a restart or the scrub read the same page again.

**Fix.** The first failure still stops the host, and leaves an empty file that names the one that failed. If that file fails again, its bad pages read as zeros, and the logs treat them as damage.

**Not taken.** Zeros at the first failure: a cable that is loose for a second would then drop replicas, and with one replica their data.

A small file goes the same way, and then fails its checksum. The identity and a sole voter's checkpoint have copies, and other hosts have the rest.

**Left as it was.** A failed read through a mapping, which names no file. A file that cannot even be opened, which is mostly a matter of permissions.

**Cost.** One more restart before a bad page is passed over.

**Tests.** `BadPagesTest` and `FolderDiskTest.soIsOneThatTwoProcessesInARowCannotRead`. Each fails without its part of the fix.
