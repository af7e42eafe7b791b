# One unreadable page stopped a host at every start

Found by a tester, a model, from reading the code. It has not been run on a failing device.

**Cause.** Any failed read ended the process, and a restart or the scrub read the same page again.

**Fix.** The first failure still stops the host, and leaves an empty file that names the one that failed. If that file fails again, its bad pages read as zeros, and the logs treat them as damage.

**Not taken.** Zeros at the first failure: a cable that is loose for a second would then drop replicas, and with one replica their data.

**Left as it was.** A small file that cannot be read, and a failed read through a mapping, which names no file.

**Test.** `BadPagesTest`.
