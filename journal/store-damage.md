# A replica that may have lost a frame is dropped, not rolled back

## The problem

All of a host's replicas share one log. When a frame's header is damaged, nothing says whose it was.
Replay can skip it, but then some replica has a hole, or is older than it says.

## Options

| Option | For | Against |
|---|---|---|
| End the log at the first bad frame | Simplest | One flipped bit silently rolls every replica back. A shard tolerates only one such disk, and with a single replica the object comes back older |
| Chain each replica's frames, and keep it as it was before the break | Loses little | Still a silent rollback, and a replica whose *last* frame is lost shows no break |
| Chain, and drop every replica not heard of since the damage | Never older | On a quiet host one bit drops nearly everything |
| That, with a roll call | Never older, and only the replica that was hit goes | 8 bytes a frame, and 16 bytes a second for each replica that changes |

The last was built. An absent replica is copied again like a wiped disk's, which costs time and never
an answer. A roll call covers the span of the one before it too, so any one of them can be lost.

## Torn, or damaged

At first one batch was written at a time, so a sound frame that opened a later batch proved that the bad bytes
had synced. Now that [small batches queue at the disk](speed-tail.md#removing-one-cause-at-a-time), each says how many
before it had yet to sync, and proves it only of the earlier ones. For the last change before a quiet spell, the
roll call is that later batch.

One roll call was thought enough. The model test, which flips up to four bits and restarts, found at its 856th
seed a change and the only roll call after it both hit, and the replica came back older. There are now
two, and 4,000 seeds pass. Damage to the change and both calls would still look like a crash.
