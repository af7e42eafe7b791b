# Four faults of the deleted names that exports carry

**Three are open.** **Found by** a model tester, on real hosts, in [the fix that added them](bug-export-forgets-posts.md).

| Fault | Cause | State |
|---|---|---|
| `export FILE` deleted any `FILE.deleted` | It took that for an earlier export's list | Fixed: it refuses unless the file is such a list |
| A name that was deleted in both classes takes its old post again | An import raises only the fence of a tombstone that an import made | Open |
| A later import of an imported deleted name ignores `home` | The tombstone has decided the first home | Open |
| After a `create` prefetch from another cluster, that import leaves the name alone | By reading, the tombstone has moved | Open |

No fix of the three has been tried. The first and last need an import that follows a name's pointers.

**Tests.** `SavedTransfersTest.anExportDeletesNoOtherFile`, and `aNameThatWasDeletedInBothClasses…`, which is expected to fail.
