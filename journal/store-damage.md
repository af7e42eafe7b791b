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

## The last write before a crash

That left the second or two before the roll calls. With real processes, a `SIGKILL` and one flipped bit in the last frame
made a lone replica come back older, and grant one epoch twice. With three replicas, two such disks reopened a shard
without the sound third. `LastWriteTest` and `LastRecordTest` tell both stories, for shards and for the controller's log.

| Option | For | Against |
|---|---|---|
| Take every bad end for damage | Never wrong | A power cut tears the same write on all members, and its record is then refused for good |
| A commit mark after every write | Decides every case | Two syncs for each commit, on every host |
| Correct one flipped bit from the checksum | Free, and keeps the record | Does nothing for two bits or a bad sector |
| A mark as the next batch of the log | No new file | It shares a sector with the change that it vouches for |
| **A mark in another file for a lone member; doubt for the others** | Replicated shards pay nothing | A lone replica syncs twice. By itself it loses a change that is damaged on every member |

Only the last was built. Three things were not plain at first:

- A bad header hides that a frame was there at all. So each batch is followed by at least 56 zeros, and anything else at the end is doubt.
- The restart writes a new segment, after which the log looks clean. So the doubt is kept in each replica's metadata.
- A mark that gave only the log's end would drop every idle replica along with the damaged one. So it is a roll call too.

## Damaged on every member

Doubt makes the members wait for each other, which is no help when each has a flipped bit in the same last write.
A tear leaves whole sectors as they were, and damage does not, so the first idea was to tell them apart by that.

| Option | Why not |
|---|---|
| Call it a tear only if a bad sector is all zeros | Files are used again, so an unwritten sector holds old frames. Zeroing them first writes the log twice. A state may have sectors of zeros too |
| A stamp in every sector | A new format for every read, which 0.2.0 could not open. A verdict of "damaged" still leaves the record refused |
| Call it damage if all members have a bad frame at the same position | A power cut tears a large write on all of them, and the saved state before it is then refused for good |
| Members piece the write together | A new protocol, and no help where the same sector is hit |
| A mark that is written and not synced | Survives `SIGKILL` and not a power cut, which is what stops all members at once |
| **Parity in the write's own padding** | Chosen, and the only one built |

Parity needs no verdict. A write that is whole again may be kept whether or not it was acknowledged, and one that is not
is a tear as before, so a power cut is never made worse. It is made better: in seeds 1 to 150, 16 restarts
mended a last write, and 19 were left with a torn one and so in doubt. The log does not grow, as the next write overwrites the parity, and 0.2.0
ignores it. A write is longer by 0.6 to 1.1 KiB, plus 4 bytes a sector, before it is rounded to pages.

- The sectors' checksums are CRC-32 and the frames' CRC-32C. With one polynomial, a wrong mend that passed the first would pass the second.
- A batch that is queued behind others overwrites their parity without proving that they synced, so its parity covers them too.
- Sealed segments are mended too. A second crash can come before the mend is written back, and the next segment's header then vouches for those bytes.

What is left cannot be decided with one sync: two sectors that were lost after the sync look just like two that never arrived.

The first parity loop went byte by byte, on the guess that the compiler would vectorise it. It took 0.5 µs a KiB, again for each queued batch,
and was 37% of the core's thread on a host that took in 3 KiB states. By words it takes 0.1 µs (the best of 60 timed loops), and a queued batch carries the parity on.

## A head that is damaged on every replica

A standby has the state but not the owner or the epoch, since grants do not leave the cluster. Any open session could be the owner, and nothing bounds how long it lives.
So the record cannot be mended in the background without risking two owners. Retiring the cluster already ends its sessions and has the standbys
hand over at a new generation, so that is the remedy, and no code was added (`StateRepairTest`).
