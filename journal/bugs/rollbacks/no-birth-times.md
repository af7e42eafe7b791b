# Without birth times, a copied folder passed for the original

**Found by** a model, from reading the JDK's source.

**Cause.** A host finds a copied folder by its files' birth times. Where a file system has none, as XFS v4 and ext4 with inodes of 128 bytes, Java silently gives the time of the last write, which `cp -a` keeps. A rebuild with `--unchanged` could then serve older states.

**Fix.** At its start a host dates a folder ahead, and looks whether the birth follows. If it does, the host goes by the inodes' times of change, which no program can choose either: a file that changed over 2 s after its last write has been copied. It logs which file systems do better.

| Option | Why not |
|---|---|
| Refuse to start | An upgrade would stop hosts that work, and network and sandboxed file systems often have no births |
| Only warn | The wrong answer would stay |
| Times of change everywhere | A `chown` moves them, and some containers get one at every start |
| Probe the file `LOCK` | Java opens a file to set its times, and closing that drops the process's lock on it |

**Cost.** On such a file system, a `chown` looks like a copy. A rebuild then doubts more, and the [next reboot](../../cold-starts.md) may need an operator. A copy that is put back within 2 s of a file's last write is missed there.

**Tests.** `FolderDiskTest.withoutBirthTimesACopyThatKeepsTimesStillShows`. On a real ext4 with inodes of 128 bytes, a host reopened after a reboot, and waited after its folder had been copied back with `cp -a`.
