# What a tester found in 0.5.0's recoveries, clients' paths and overload

A tester, a model that wrote none of the product's code, used real hosts through the users' interfaces, on two to five cores of a busy machine. Each trial is a part of [the audit](../audit/README.md), and ran once unless it says otherwise.

## What did not hold

| Part | Seen | Control | Now |
|---|---|---|---|
| `tied-candidates` | At 80979e11, 4 of 5 acknowledged posts were lost. That is [the tie](bugs/recovery/letter-ties-with-arrival.md), which until then only the simulator had shown | In a run whose sender was not retired, none was | Kept at e20f7aca, also when 0.4.1 made the records |
| `client-paths`, `relapses` | A path to some hosts fails for 10 s, and again 6 s after it heals. The second time a call takes 8.2 s. Five times, in Java and the native client | The first time it takes 1.2 s | [Fixed](bugs/clients/relapse-is-left-late.md): 1.3 s at 96b99b1f |
| `outages --tls` | After each of six outages of 4 s between clusters, saves resumed 1.6 to 3.0 s late, and moves 1.8 to 4.4 s, but for the one below | Without TLS, at 96b99b1f: saves 0.4 to 1.6 s, and moves 0.6 to 2.1 s, but for the one below | The known issue `tls-outage-resumes-late` |
| `network` (9e494616) | A host whose own port drops large packets was set aside after 3 s, and turned calls away only after 7 s. An object went unsaved for 9.2 s, where 5 are allowed. One run | Other broken paths cost 2.2 s at most | [Narrowed, and not closed](bugs/networks/narrow-host-holds-calls.md) |
| Record, `storm`, and then `due-restores` (9e494616) | A restore that finishes an atomic write gives a part its new state and its old due time: once in 9,509 answers, and then 30 of 72. The command's `Settlement` repeats what `Draft.applyPrepared` does, but for that field | All 18 plain writes keep theirs | Open at that commit |

**Not only TLS.** In the first outage of two runs, one with TLS and one without, claims of a free object that were sent in its first half second took 18 and 14 s. They could wait 15 s for an owner, and ran into the next outage. A third run, which set such claims beside ones that may not wait, had none later than 1.9 s. So the guess that a lost request waits out the claim's patience is not shown.

**Staging the tie.** It needs two records that no standby has. The receiver's comes of a cut in mid-move, as in [`returning-holder`](trying-the-loss-fixes.md#staging-the-two-owners). For the sender's, one standby is abandoned while the other, the heir, lacks a host and cannot save. The sender is then retired with `--force` and killed, and both holders start together.

**A wrong guess.** The first script for the relapse dropped every packet, four times over, and passed in 1.0 to 1.3 s. It takes a path that accepts connections and carries no state. And a client with little to do calls few hosts, so a fault at one host can miss it wholly.

## What held

At 80979e11, unless a commit is named.

| Part | Trial |
|---|---|
| `power-cut` | Twenty cuts tore 208 files. The cluster reopened within 12 s of its hosts' start each time |
| `losing-vote` | A far cluster alone votes for a change. The others decide another, and are rebuilt from hosts that missed it. The rebuild waits for a silent host and names it, and the number is skipped |
| `losing-vote-silent` | The same, but the silent host has heard of the winner. That becomes version 2 everywhere |
| `refilling-survivor` | A rack's only host returns with a gap, and 3 s later the others are destroyed. The rebuild has all 208 objects. It is not shown that this would have caught the bug |
| `kept-mints` | First homes are retired, abandoned, put back or silent. All 24 live mints are kept, and all clusters agree on 16 deleted ones |
| `older-backup` | After an abandonment, backups from before and amid the upgrade are refused, and a later one revives nothing. Nor does the protected class of the oldest, which is not refused |
| `excluded` | The kernel counts no large packet at an excluded host's HTTP port in an import, an export, two backups and two restores of 20 MB. Another class's import does pass there |
| `lost-directory` | 4,800 names are packed and 120 erased. One keeper is put back and gives up, and one is abandoned. No name is called unused, and a restore revives none |
| `ledger-s3` (e20f7aca) | 425 requests to SeaweedFS are refused, delayed, cut short or left unanswered, while an archiver hangs and another takes over. The feed, a backup and a moment are right |
| `together` | Java, C++, C# and the manual's loop for HTTP vie for the same sets. C is reached only through those layers |
| `added-back` | A cluster is retired and added four times. Java and native clients log in within 0.5 s, and their two sessions never own one object |
| `client-paths`, `host-paths` | Resets, no route, one-way outages, flapping, paths that only shake hands, a third of the flows dead, and 5% loss. But for the relapses, calls resume within 0.6 s of an outage at the clients and 1.7 s of one between hosts |
| `deep-overload` (e20f7aca) | Four hosts on one core are offered 30,000 activations a second for 45 s, grant about 800, and lose their leader. An owner keeps its 100 objects. Its median save takes 0.16 s, and its longest 5.9 s |
| `sick-racks` (e20f7aca) | After eight brief sicknesses, four racks fall sick in turn, and are set aside in 0.3 to 2.7 s |
| Record, `large` | 29,332 calls. But 54 hosts on five cores are so slow that the large cluster met six faults, and no rack was lost. So the part `cells` was added |
| Record, `cells --older` (fb16ce39) | 119,414 calls while 36 hosts of 0.4.1 are upgraded, with five racks and five threes of hosts unplugged. The faults ended with the last upgrade, so the move into cells met none. They now go on longer |
| Record, `storm` and `losses` (96b99b1f) | 66,657 and 46,028 calls, with due times and states that are alike enough for patches. Times are kept through a rebuild, a put-back and a restore, none is offered early, and every one is offered in the end |
| Record, `storm`, `losses` and `cells` (9e494616) | 55,186, 31,093 and 50,314 calls. Every rule held but the one above. The 30 hosts in cells lost two racks and two threes of hosts |
| `busy-cuts` (96b99b1f) | Three hosts with two loops run flat out and lose power four times, and one of them the last 40 kB of two segments. No save or idle replica is lost |
| `ledger-closings` (9e494616) | Two classes are each closed and reopened twice amid trades and restarts. A closed one grants nothing, and no letter is lost or doubled |
| `warm-restarts` (9e494616) | Four hosts that compile ahead are restarted in turn on two cores. Each warms up, and the longest save takes 1.9 s |
| `backup` (96b99b1f) | A restore is killed as it deletes, and a cluster crashes. The next run finishes it |

## The upgrade

`bin/test-upgrade` from 0.4.1 to fb16ce39 kept every promise in 302,084 calls, and failed on one `UNKNOWN` write. The load had closed its own client 7 ms after sending it. The script now excuses just that: the same record passes, and fails again with an `UNKNOWN` planted 30 s earlier. [The two of an earlier run](cost-of-0-5-0s-fixes.md) had other causes, and did not recur.

## Against no promise

- An archiver that starts, and `history erase`, exit 1 if a listing from the store is cut short: "Could not parse XML response". Neither says to run it again.
- With 5% of the store's requests failing, `history erase` of six objects ran for over four minutes, as it reads one file after another.
- `history erase` waits while no archiver runs.
- A restore into a cluster that had just lost a host, and so could not save a class, had changed nothing after two minutes. Its dry run saw nothing wrong.

## Alarms that were the tester's own

| Alarm | Cause |
|---|---|
| The losing change won | A lab delays packets at their receiver, so killing the proposer does not stop them |
| An active host was two versions behind | The judge did not know of skipped numbers |
| A backup had four updates that were never saved | They were `UNKNOWN`, and in their home at the cut. That was then retired while dark, and its heir went on without them. A crash at the cut would have left them, so no promise forbids it. The judge now allows a state that the feed calls `unconfirmed`, and a second model agreed |

## The second reading

The changes to `LossWatch`, `Attendant` and `UncommittedHeirTest` between c30503c9 and 80979e11 are as strict as before, or stricter. `mayUndo` excuses only whole tenancies, in a seat that was lost before the operator's word, and has a test of the case that it must not excuse.
The attendant speaks after 5 s without enough witnesses, so a test cannot see a witness that is later than that.

Every test that was changed from 80979e11 to 9e494616 was read. One is weaker, on purpose: `WorkSchedulerTest` holds a handover to a fifth more waiting for its first 20 s only. Three went with the refusal of versions that a release before 0.4.1 proposes.
