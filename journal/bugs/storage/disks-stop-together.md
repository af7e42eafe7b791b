# When all disks stopped together, one host was blamed

**Found by** a seed. `SlowReplicasTest.savesGoOn…` failed on 1 shift of 60. A healthy host was set aside and excluded, and saves ended `UNKNOWN`.

**Cause.** A primary accuses its own disk if a write has taken 2 s, and its backups synced the same entries quickly. If every disk stops just after the backups have answered, it sees exactly that. The leader believed it unchecked.

**Fix.** The leader first has another host sync twice. It believes the accusation only if that is repeated afterwards, as it is every 75 ms.

**Tried.** Any timely answer to a probe of one sync is not enough. Probes share a sync under way, so one that comes near its end makes a slow disk seem quick. The answer's own timing counts now.

**Cost.** A disk that hangs alone in a quiet cluster is set aside two syncs and up to 75 ms later.

**Left.** Peers' complaints have no such check, so if all disks take many seconds for each sync, they can still [get a host excluded](../hosts/slow-disks-exclude-hosts.md).

**Test.** `HungDiskTest.oneThatCannotKnowBetterIsNotSetAside`. On four real hosts, in one run each, the primary was blamed without the fix and not with it. It was still set aside when its disk alone hung.
