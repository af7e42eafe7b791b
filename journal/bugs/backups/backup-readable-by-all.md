# Every local user could read backups, exports and data folders

**Found by** listing them. Under the usual umask of 022, each file with states was `rw-r--r--`. Only the systemd unit closed a data folder, and only keys
were written for their owner alone.

**Fix.** `OwnerOnly.open` creates all of these, keys included, as `rw-------`. The mode is given at creation: with a `chmod` afterwards, another user
could open the file in between and read on. A host also closes its `files` folder at each start, which covers the files of earlier releases without visiting them.

**Not chosen.** A `umask` in the launcher misses hosts that are started with `java`, and would close lab files and caches too. Closing the data folder itself, or a
backup's, changes a folder that the operator named, which may be a mount point or have other uses.

**Cost.** A job that ships backups as another user must be given access. Backups that exist keep their modes.

**Tests.** `FolderDiskTest.otherUsersCanRead…`, and an assertion each in `ImportAndExportTest` and `WholeAnswersTest`. All three fail without the fix.
