# Closing a class

A season's class stayed in use for ever (a tester, a model, on 0.4.1). The plan had two steps: close it, and then drop it.
**Only closing is built.** It frees no disk and no heap.

## Where it refuses

Only where something new would begin, and after a repeat has been recognised. So whatever was decided is finished, and nobody
is told "no" about a call that was made.

| | Refused | Goes on |
|---|---|---|
| Claims | At the gateway, and again just before a grant, since a claim may have waited for a minute | Withdrawals, and erasures, which the law may demand |
| Letters | A booking, so the letter returns at once | A delivery that was booked |
| Posts, updates | At the object | The repeat of one that was made |
| Atomic writes | Before any part is set aside | One that was decided |
| Due times | Offers and calls at the desk | The times stay, and are offered after reopening |

The plan undid a close with `class apply --reopen`. It is `class reopen` instead, and `class apply` keeps the flag, so that a
file of classes which a pipeline applies every day neither reopens a class nor needs to know of it. A backup does not have the
flag, so a new group gets the class open.

## What dropping needs

A dropped table must be garbage wherever it is met: replicas, shard maps, chains, directory entries, backups and the archive.
Some 40 files read the list of classes, and sessions keep a bit for each of 64 tables. `ObjectClass.closed` is a flag, so
dropping must check by itself that the version which closed the class is settled.

Until then, an operator frees the space by deleting the objects before closing their class.
