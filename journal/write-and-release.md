# Writing and releasing in one call

Most holds end with a save and a release: two calls, two commits, and six syncs on three replicas. A write may now
clear the owner in the same commit.

## Its repeat

A repeat that finds its own epoch, version and bytes is committed again, as any write's is. One that finds a later
epoch cannot tell whether its first attempt was saved, or whether the object was taken before it arrived. A plain
release counts that as success. Here it stays `UNKNOWN`; the planted bug `stale-means-saved` is the other rule.
So a lost answer on a contended object is unknown more often than with two calls.

The owner must stop acting before it sends the call, and `isOwned` never turns true again. So ownership ends even
if the write is refused. A game that wants to try again uses two calls.

## Older hosts

A host of 0.2.0 would save the write and ignore the release, or mint and drop the first state.

| Option | Why not |
|---|---|
| The answer says what was done | A first attempt may meet a new primary and its repeat an old one, and each client and the HTTP routes would need code for every half-done state |
| A new call in place of each field | An old host refuses it, but only the one that the client is connected to. A call that is passed on arrives as a ping |
| **The lease has an `api_level`, which rises with the cluster's last host** | Chosen. Clients use the older calls until then, and new hosts refuse the new forms |

`tenure load` with all the new calls turned on, against nine hosts of 0.2.0, had no activation or write refused and no answer wrong.
