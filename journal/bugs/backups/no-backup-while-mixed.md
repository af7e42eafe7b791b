# No backup could be taken during an upgrade from 0.3.1

**Found by** a tester, a model, on real hosts, before 0.4.0 was released.

**How it showed.** With one cluster of three still on 0.3.1, `tenure backup` failed as `INVALID`, with either release's command, at either release's host. Nothing was lost, and the command said that it had failed.

**Cause.** [A fix](../recovery/false-finished-mark.md) left `Holder.until` unused, and deleted it. But the command passes the holders of the cut on to every cluster as JSON, and a host refuses both a missing key and an unknown one.
The simulator passes Java objects, and runs one release, so it could not see this.

**Fix.** The key is sent again. Letting hosts ignore it would not do, since those of 0.3.1 demand it.

**Tests.** `BackupBodiesTest` fails without the key. On real hosts all four ways then worked. Their backups were restored while the releases were mixed, and all 686 ids answered rightly.
