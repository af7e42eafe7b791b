# Four faults of the deleted names that exports carry

**Found by** a model tester, on real hosts, in [the fix that added them](export-forgets-posts.md).

| Fault | Cause | Fix |
|---|---|---|
| `export FILE` deleted any `FILE.deleted` | It took that for an earlier export's list | It refuses unless the file is such a list |
| A name that was deleted in both classes took its old post again | An import raised only the fence of a tombstone that an import had made | It raises that of the name's latest record. That may be an earlier copy of the object, which is deleted afterwards |
| A later import of an imported deleted name ignored `home` | The tombstone had decided the first home | The home first prefetches the tombstone |
| After a `create` prefetch or a retirement, that import left the name alone | It asked only the first home, and knew its tombstone by generation 1 | A pointer with a fence leads to a survey. The lack of a stamp alone shows that an import made a tombstone |

For the 10 s in which a game's prefetch holds the tombstone, the object is created there, where that prefetch would have brought it.

| Not taken | Why |
|---|---|
| Follow every pointer | A name that has moved is promised to be reported, and its import would fail while its cluster is dark |
| A flag that has the home fetch the name and create it | A host that ignored the flag would create a second object. It refuses a request of an unknown kind |

**Cost.** A survey for each such name that has moved, a commit for each fence that rises, and a new kind of cluster request, `bring`. Only a group of 0.4.1 has such tombstones.

**Tests.** `ImportedTombstonesTest`, `SavedTransfersTest.anExportDeletesNoOtherFile` and `aNameThatWasDeletedInBothClasses…`.
