# A power cut brought erased states back into an archive's folder

**Found by** a model that read the code beside `fsync(2)`, and then shown on a real host.

**How it showed.** The archive lay on its own ext4, in a file. That file was copied as `history erase` exited, and the copy mounted, as after a power cut.
In three erasures of three, a file with the erased state was back. No reader served it, since the list of erasures was durable. With the fix, none of three.

**Cause.** An unlink is durable only once its folder is synced, and nothing synced it. On ext4 each rewrite's sync happened to cover the unlinks before it, so only the last file came back.

| Design | Verdict |
|---|---|
| Sync after each unlink | An erasure that is killed between the two finds nothing to delete when it is repeated, and so syncs nothing. It also misses the archiver's own deletions of merged files, and of their names in `partial/` |
| **The erasure ends by syncing every folder of the archive** | Built. It covers all of those, and costs the archiver nothing |

**The same mistake in creating.** A folder that existed was taken to have a durable name, and so was a file whose name was taken. Neither holds if its maker was killed before the sync.
Each process now syncs a folder's ancestors once, and the folder of a name that is taken. That was shown only by the missing calls: on ext4 any sync commits the whole journal.

**Test.** `FolderSyncTest` asks the JVM's recorder which folders were synced.
