# What we assume of libraries and the system

The simulator replaces the network and the disk, and runs MicroRaft only down the paths that its
faults reach. So the code was read again, apart from its writing, beside what it relies on.

Sources: MicroRaft 0.9 and Netty's transport at 4.2.21. Those of the versions that we use could not be
had for Netty's executor and TLS handler, read at 4.2.18, or for protobuf, read at 4.32.1 in place of
4.36.2. The rows on the JDK and Linux rest on their documented behaviour, not on a reading of their
source. No real power cut or failing disk was tried.

## What did not hold

| We assumed | In fact | What we did |
|---|---|---|
| A bug in a ledger stops the host, as ledgers run after the library's task | They still ran inside `executor.execute`, which `handle`, `replicate` and `query` wrap in `catch (Throwable)`. `handle` logs only at debug level. The exception vanished and the loop stayed marked as running, so the voter never acted again. A leader went on calling itself leader and committed nothing | Every call into the library is made from inside the loop. Both cases of `LedgerBugTest` failed before |
| Chunks filed under one index are of one snapshot | A voter that has part of a leader's snapshot can reach that index from the log, under the next leader. The library then takes its own without deleting the part. Our images of one index differ, so chunks of both could be saved as a checkpoint. It takes an image over 1 MiB | Taking a snapshot drops the part first (`SnapshotChunksTest`). Starting afresh at chunk 0 was the first idea, and wrong: the library asks for missing chunks in rotation |
| The client's loop can go on after a callback throws | The exception left the connection's buffer half read. Later answers were not delivered, or were framed wrongly | Each answer's callback is guarded (`ThrowingListenerTest`) |
| A folder that exists has a durable name | A host killed between making `files` and syncing its parent never synced it later | Every start syncs it. No test can show this |
| One sender's requests arrive nearly in order, so one that 32 have overtaken may be dropped as a repeat | Not over two connections. A starved host reads either socket first, and dropped renewals and probes | Each lane has its own window (`LanesTest`). A host of 0.1.0 still has one, so during an upgrade it may drop a request, which is then asked again |
| A peer advertises the address that was dialled | Not when `--join` has another name for it. The link was filed under one and removed under the other, so that peer was never reached again | A link is filed under the address dialled (`TcpNetworkTest`) |
| The stack has room for all of an `Async`'s listeners | They were nested, and every call that waits for a shard's new primary listens to the same one. Enough of them would have stopped the host | They run in a row (`AsyncTest`) |
| A string arrives as it was sent | Protobuf sends half of a surrogate pair as `?`, and so does `getBytes`. A Java caller that cut a name short in an emoji was granted the object of the name with `?` there, state and all. HTTP paths were already decoded strictly | The Java client and the import refuse such an id. Both cases of `IdTextTest` failed before. A host cannot tell, so clients of 0.1.0 keep the fault |
| No resolver minds a name's capitals, so a new spelling gets past the JVM's cache | musl's does in `/etc/hosts`. With 1.2.3 and no network, `getaddrinfo` found `localhost` and not `Localhost`; glibc found both. On Alpine a game server or host would have found such a name once, and then hardly ever | If the new spelling finds nothing, the given one is asked (`NamesTest`). There such a name is only as fresh as the JVM's cache. No JVM was run on musl |
| An older host can ignore a new field of a state machine | It keeps the field from an image, and copies it through `toBuilder`, but never clears it. A shard's `lost` could outlive the loss on some hosts, and `give-up` empties the shards that have it. Found by reading | No shard is marked until the whole cluster is upgraded (`LostShardsTest`) |
| Once the joined clusters are upgraded, no older host proposes a name | A spare or retired cluster can import. A host of 0.2.0 reads an earlier list under its own index, which a slot that changes in place no longer uses, so it could miss a name that was decided. Found by reading | `oldest_list` is now sent even when it is zero, and keepers refuse a ballot without it (`PlacesTest`) |

The first also blinded the tests: a check that failed inside a follower's ledger could be swallowed.

## MicroRaft: what holds

| We assume | The source |
|---|---|
| Terms, votes and entries are flushed before the message that depends on them is sent | Yes, so holding each message behind earlier flushes is enough. A leader sends entries before flushing them, but counts its copy only after `flush()`, and we hold the commit's effects too |
| An even group commits on half | Yes, from four voters up, when no change is open. With our padding every quorum is a majority of the real voters |
| One change of voters at a time, and none before the leader has committed in its term | Checked in `canReplicateNewOperation`, which also covers our direct use of `replicate` |
| A linearizable query proves leadership after it was asked | Each round has a new number, answers of other terms are dropped, and a round needs a commit in the present term |
| The clock decides only timeouts | Only `LEADER_LEASE` queries trust it, and we make none. So running it fast or skipping it is safe |
| Installing a snapshot drops a conflicting tail | In the same task as the last chunk, so before our next write |
| An invitation to stand that comes late, or twice, is harmless | The heir acts only in the same term, from its own leader and with the very same last entry. Its vote requests skip the wait for that leader's silence, and nothing else. A learner ignores it |
| A store's exception is fatal | It is reported as `FATAL_FAILURE`, which stops the host |

Our clock runs four times as fast, slows with grace and can skip a second. The library reads it in eleven
places, and each only stamps a heartbeat or compares one with the timeout. Its timers go by our
executor and never read it.

| We assume | The source |
|---|---|
| A skip makes the voter forget its leader, and nothing else | Yes. On a leader it would mean stepping down, but only a broken connection to the leader causes one |
| Slowing the clock lengthens both the follower's and the leader's timeout | Both use one comparison. Heartbeats and resends keep their pace |
| A late answer still counts | For the leader's quorum, always. A pre-vote names no round, so it counts in the one under way. But grace does not lengthen those rounds, and each begins with no votes: of five voters, two answers must be read within the same 250 ms |
| An election's timer is of that election | No: it asks only whether the voter is a candidate, so one left from an earlier term can end a later election early. That costs a term |

Two things remained, and [were](bugs/hosts/K29-raft-exception-passed-over.md) [mended](bugs/hosts/K30-snapshot-stalls-with-age.md) later. An exception in the library's own handlers is logged as an error and passed over.
We made such lines visible for the controller's tests, with 300 seeds of faults, and for the seeded
run. There was no exception, and 13 complaints about answers that the leader then ignored.
And a voter that installs a snapshot clears its ring once for each index skipped, so a new voter's
first step grows with the log's age; we did not time that.

## The disk

| We assume | Finding |
|---|---|
| `fdatasync` covers a file's growth, but not its name | Holds. New files and renames sync the directory; deletions need not |
| Reads and writes may be short | Both loop |
| An interrupt closes a channel | Nothing interrupts the core or disk threads |
| After a failed sync, another may succeed and lie | The file's lane stops for good, and the host exits. Linux may still serve the lost pages to the next process. The controller rewrites its checkpoint after each start; the store seals that segment, so a later hole is damage and the replica is copied again |
| A write that found no room can be made again | Yes, at the same offset. A small file is written afresh, so no second sync stands for bytes that the first lost |
| A recycled file's old bytes are not frames | Each use has a new salt, and each frame's tag includes its offset |
| Rewriting a sector leaves its unchanged bytes alone, even in a power cut | Assumed, as SQLite does by default: a batch shares its first sector with the one before. Now stated in the manual |
| Damage shows as a bad checksum | Not always: a read error stops the host, at each start. That is safe, and now stated |
| Queued batches may overlap, each writing over the zeros that follow the last | One thread makes a file's writes in order, and a sync covers all before it. A power cut may keep a later batch and lose an earlier one; the log then ends at the earlier |
| Release 0.1.0 can read a log with queued batches | It ignores the new flags, and takes only a batch written after every sync as proof |
| A mapping shows later writes, and frees a deleted file's space when closed | Linux has one page cache for both. Closing one waits for every thread, so that is done off the core's, and the space may return a moment after the deletion |
| A read from a mapping that the disk fails throws | Not at once. We cut a mapped file short under JDK 25: compiled code went on with the buffer unfilled, and the `InternalError` came after the reading method had returned. The checksum refuses those bytes meanwhile, and the host then stops, though without the file's name |
| Another thread may plan from the rules and the map | Rules, policies and messages are immutable, and each plan makes its own placer |
| The lock keeps a folder to one host | Between processes. Within one, a refused second attempt closes its descriptor, which on Linux frees the first's lock. Only tests do that |

## Protobuf

| We assume | The source |
|---|---|
| Parsing copies every `bytes` field | Unless the input is immutable *and* aliasing is turned on. Unknown fields are read by the same call |
| An array that we wrap is never written again | Holds for the four: a key's bytes, a request's body, an imported state and the load's noise |
| An encoder on an array needs no flush | Holds |
| Sizes are bounded | Not by protobuf, whose limit is 2 GiB, but by our frames. A length is checked against what is left before anything is allocated |
| Nesting is bounded | At 100, unknown groups included, with the usual exception. Only an errand's riders nest, by one level |
| An older host keeps a field that it does not know | Yes, through `toBuilder` and on to the disk. No enum or `oneof` of 0.1.0 that a ledger applies has gained a case |
| Making a field `optional` changes nothing for an older reader | Only that a zero is written too |
| An older host passes over a message or a kind of request that it does not know | An unknown type id is dropped unread, so a call of that type times out; `HttpInquiry` and `AvoidContact` allow for that. An unknown kind of cluster request is refused as `UNAVAILABLE` |
| An unknown enum value is harmless | It reads as `UNRECOGNIZED`, which a setter throws on. A request's one enum is checked, and a failure is passed on whole, never rebuilt from its code |

## TLS

| We assume | The source of `SslHandler` |
|---|---|
| A write's listener is called once its bytes have left, or never will | Yes: the promise goes with the last record, and waiting writes fail when the connection or the handler goes |
| It leaves alone a buffer of which we gave it a slice | It joins small writes in a buffer of its own |
| What waits to be encrypted counts against the water mark | Yes |
| With reading off, it reads nothing | It reads on until it has one whole record |
| A flush is never dropped | It is skipped while a handshake task runs elsewhere. We write only after the handshake |
| Closing does not wait for the peer | With a flush timeout of 1 ms it waits that long at most. Frames already read may be handled meanwhile, which is harmless |

## Stopping

| We assume | Finding |
|---|---|
| The host's threads go on while the hook for `SIGTERM` hands its work over | Java runs hooks beside the other threads, and ends with 143, which the unit file counts as success |
| A host that meets a bug does not wait for that hook | It ends by `Runtime.halt`, which runs none. `System.exit` on the core's thread would have stood for 20 s |

## Sockets

| We assume | Finding |
|---|---|
| A parsed message does not alias the socket's buffer | Protobuf copies unless aliasing is turned on, and it never is. Frames are parsed from one reused array, and `TcpNetworkTest` compares messages that went through it in turn. HTTP bodies are copied before they are wrapped |
| Netty frees what is written to a closed channel, and calls its listener | Holds, and the outbox's accounting rests on it |
| Netty logs a task's exception and goes on | Yes. Timers, tasks, deliveries and HTTP calls are all guarded |
| A timer set for now waits for a poll of the sockets; a cancelled one never runs | `runAllTasks` fetches due timers once, at its start, and each checks for cancellation as it runs |
| A connection can move to another loop, TLS and all | `deregister` then `register`, which clears the handlers' cached executors. Reading is off meanwhile, and `TcpNetworkTest` sends across the move |
| A stream of tasks lets a loop poll its sockets | No: it runs them for up to a second. So work relayed between loops starts from a timer |
| A dead peer's connection ends | By `TCP_USER_TIMEOUT`, the idle sweep, or the next process's hello. The protocols have their own timeouts |
| A broken connection means a dead process | No: a failed look-up or a timeout is reported alike. It marks a host down early, which costs time; terms and leases fence it |
| TLS checks whom it reached | The client checks the address, and only hosts' certificates may serve. Hosts check each other's role but not the name, as the manual says |
| `System.nanoTime` runs through a pause | Through `SIGSTOP` and collections, yes. On Linux it stops while the machine is suspended, and may while a virtual machine is frozen. An owner can then believe in an ended lease, though its writes are refused. Now stated with the promises |
