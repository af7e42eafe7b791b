# Journal

One entry for each key decision: the problem, the options, the numbers, and what failed. An entry's
figures are those of the code and the machine on which the decision was made; the current ones are in
[Performance](../docs/performance.md) and [Scale](../docs/scale.md). Losers that were built are in
[experiments](../experiments/README.md).

The code, the tests and these entries were written by language models, and "a tester, a model" means one of those.
Elsewhere a "model" is a small simulation of one layer, made for the first design before there was any code. The
models are not in this repository.

## Bugs

[The index of bugs](bugs/README.md) has an entry for each, by area.
[Known issues](../docs/known-issues.md) lists those that are open, and [cost-of-the-fixes](cost-of-the-fixes.md) times those of 0.3.1 together, as [cost-of-closing-the-losses](cost-of-closing-the-losses.md) does the first of 0.4.0, [cost-of-0-4-1](cost-of-0-4-1.md) those of 0.4.1, and [cost-of-0-5-1](cost-of-0-5-1.md) those of 0.5.1.
[restored-checks](restored-checks.md) tells of the tests that had been weakened, and [tests-that-failed-now-and-then](tests-that-failed-now-and-then.md) of those that depended on timing.

## Across clusters

| Entry | Decision |
|---|---|
| [asking-every-cluster](asking-every-cluster.md) | An object has one home, found through a directory, so that an activation need not ask every cluster |
| [creating-a-name](creating-a-name.md) | A new name is decided in one round trip |
| [directory-places](directory-places.md) | A slot that changes hands votes in both its lists, and only the leaver ships |
| [an-old-group](an-old-group.md) | Old seats are reported, asked and stored together, and their records stay apart |
| [finding-a-roamer](finding-a-roamer.md) | Scouts ask the other clusters while the directory is asked; geography sets the rest of the wait |
| [announcing](announcing.md) | A prefetch is a claim with no session, which waits behind everyone |
| [reserving-minted-ids](reserving-minted-ids.md) | A standby learns of an id before it is minted, so that minting is local |
| [deciding-a-configuration](deciding-a-configuration.md) | The clusters vote on each version, and grant only under a lease from the others |
| [a-group-from-a-file](a-group-from-a-file.md) | `apply` keeps no state, tries every step first, and retires only what the file marks |
| [shrinking](shrinking.md) | A drained host is struck off while it runs, and a retired cluster is dialled only once it has called |
| [forwarding-on-receipt](forwarding-on-receipt.md) | News is passed on at once, to a few fixed peers |
| [settling-by-leases](settling-by-leases.md) | A version is settled by the leases given, not by the roster |
| [voting-after-recovery](voting-after-recovery.md) | A recovered controller learns its forgotten vote from the other clusters |
| [mixed-releases](mixed-releases.md) | A cluster moves on to a release by itself, for good, once every host has it |
| [refusing-older-releases](refusing-older-releases.md) | A cluster on older data waits for its own hosts, and an older cluster is a partition |
| [newest-copy-wins](newest-copy-wins.md) | `--keep-older` keeps every class, and each object comes from its newest copy |
| [rebuild-questions](rebuild-questions.md) | A rebuild asks the operator the two facts that no host can know |
| [missing-record-verdict](missing-record-verdict.md) | What a missing record proves is decided for its id, in one place |
| [asking-after-a-reboot](asking-after-a-reboot.md) | By default only an operator reopens a cluster that has rebooted, since witnesses can be ignorant |
| [one-invariant-for-recovery](one-invariant-for-recovery.md) | One invariant with two lines of defence, and where a record that gives way is kept |
| [roles-of-fields](roles-of-fields.md) | Each field of a record has one role, which copies and comparisons follow |
| [one-plan-for-a-command](one-plan-for-a-command.md) | A dry run and a real run share one plan |
| [handover-race](handover-race.md) | A handover has an eighth of the thread from its start |
| [signals-of-load](signals-of-load.md) | A slow host leaves the writes at once, and only a host's own standing queue counts as load |
| [blank-hosts](blank-hosts.md) | What is blank goes with most of its seeds, or waits for an operator |
| [losing-a-cluster](losing-a-cluster.md) | Each class chooses whether it outlives its cluster, and only an operator gives data up |
| [giving-up-shards](giving-up-shards.md) | A cluster that gives up lost shards takes a new seat, and inherits from itself |
| [reading-a-list](reading-a-list.md) | An heir reads the old holder alone, or else all its standbys |
| [pacing-handover](pacing-handover.md) | Handover goes in bundles, at the pace of the host that receives them |
| [unfelt-changes](unfelt-changes.md) | Beside clients, handover keeps to a floor that grows with time; keepers help a leaver only when it shows no headway |
| [handover-timetable](handover-timetable.md) | A handover is spread evenly over the owners' minute |
| [headroom](headroom.md) | Background work gets what clients can spare, or do not feel. It replaces the timetable |
| [owed-work](owed-work.md) | One queue of owed work, derived from stored heads |
| [waiting-for-the-silent](waiting-for-the-silent.md) | Time that a cluster has been dark counts toward the wait for its owners |
| [sending-records-unasked](sending-records-unasked.md) | A retired holder answers the heir before it is asked, and an arrival costs one sync |
| [parcels](parcels.md) | Hundreds of records or names go in one request and one commit; the hard cases still go alone |
| [listing-travellers](listing-travellers.md) | One listing of a shard's moved names spares each stranded claim a survey |
| [vouching-for-hints](vouching-for-hints.md) | Receivers vouch for their hints, so a dark retirement scans nothing. It replaces that listing |
| [directory-pages](directory-pages.md) | Decided names are folded into sorted pages |
| [forgetting-minted-ids](forgetting-minted-ids.md) | A deleted minted id leaves nothing behind, and that rests on no clock |
| [minted-ids-name-the-group](minted-ids-name-the-group.md) | Minted ids name their group, so that a backup can be restored into another |
| [backups](backups.md) | A backup pauses answers for one round trip, and a restore begins an era |
| [history](history.md) | A record is its own entry in the feed, until an archiver has stored it |
| [history-by-position](history-by-position.md) | The feed is ordered by positions and barriers, and a moment says how far the clocks differed |
| [standby-costs](standby-costs.md) | A protected save is one entry at home, and its copies skip the contact |
| [one-release-back](one-release-back.md) | Hosts run beside the last release only, and read the data of all |
| [handover-that-ends](handover-that-ends.md) | A handover's share grows while it is behind, so that it ends on noisy machines |
| [one-sweep](one-sweep.md) | A shard has one sweep, and some limiters are not the pacer's |
| [deleting-from-the-group](deleting-from-the-group.md) | Little of the group's protocols can go without a promise |
| [closing-a-class](closing-a-class.md) | A closed class refuses claims; dropping one is not built |

## Inside a cluster

| Entry | Decision |
|---|---|
| [raft-on-the-ports](raft-on-the-ports.md) | MicroRaft runs on the host's ports, and in the simulator |
| [following-the-controller](following-the-controller.md) | The leader pushes its log to every host |
| [a-thousand-hosts](a-thousand-hosts.md) | A large cluster's hosts rest between beats, and its leader learns from false verdicts |
| [relays](relays.md) | Countersignatures, renewals and the controller's log go through relays |
| [bounded-signatures](bounded-signatures.md) | Signatures have few rounds open, and no grace in their rests |
| [quiet-controller](quiet-controller.md) | Load does not reach every host, and snapshots leave the thread that renews leases |
| [planning-off-the-leases-thread](planning-off-the-leases-thread.md) | A rescue is planned in one turn; substitutes that are chosen ahead are unfinished |
| [cells](cells.md) | A shard stays among five hosts, which share packets and repair more slowly |
| [seventy-crowded-hosts](seventy-crowded-hosts.md) | All of those together, beside 0.4.1 on five machines |
| [crowds-of-game-servers](crowds-of-game-servers.md) | Routes go as changes, and a crowd of clients keeps to a few hosts each |
| [one-view](one-view.md) | Code that serves shards reads one immutable view of its cluster |
| [commit-machine](commit-machine.md) | The commit rule is one pure machine, and backups are sent the log's own frames |
| [pulse](pulse.md) | What no claim waits for leaves at common moments, and a save keeps its three rounds |
| [cold-starts](cold-starts.md) | A cluster whose voters have mostly rebooted waits for witnesses, or for an operator |
| [voters-that-forget](voters-that-forget.md) | A restarted voter trusts nothing on its disk until it has asked the others |
| [sessions](sessions.md) | Renewals stay out of the log, and a lapse is final |
| [replacing-a-member](replacing-a-member.md) | A shard writes to all members, and a substitute counts at once |
| [stand-ins](stand-ins.md) | Stand-ins hide a late member, but more shards would be lost with their hosts, so the judge works alone |
| [gathering](gathering.md) | Only a host that is short of processor time lets work gather; what a packet and a sync cost |
| [shared-syncs](shared-syncs.md) | Writes and releases waited to share a sync; since dropped |
| [sharing-packets](sharing-packets.md) | They also waited to share a packet, and no longer do; shards stay scattered |
| [light-grants](light-grants.md) | Grants and releases carry only the record's head |
| [failover](failover.md) | One plan and one commit replace a lost host, and the new terms open without a second |
| [judging-paths](judging-paths.md) | A stalled connection is tried with large packets, and all judges read one table of broken paths |
| [judging-hosts](judging-hosts.md) | Peers compare each other, and a sick host leaves only the shards that have a substitute |
| [hiding-slow-hosts](hiding-slow-hosts.md) | Remedies for slow hosts, raced; shards are made whole at once |
| [one-score](one-score.md) | One score for each host, and a budget of verdicts |
| [lodged-grants](lodged-grants.md) | A grant whose member is late is lodged with the controller |
| [blaming-a-host](blaming-a-host.md) | The leader tries an accused host itself before replacing it |
| [forgetting-tombstones](forgetting-tombstones.md) | A shard forgets tombstones below a horizon |
| [values-by-meaning](values-by-meaning.md) | Rules and tags compare a canonical form, and keep the text that was written |
| [placer](placer.md) | Every rule is a cap on groups of hosts, and the search is complete |
| [finishing-a-drain](finishing-a-drain.md) | A drain is finished when the copies are replaced, not when the hosts have left |
| [repair-and-balance](repair-and-balance.md) | A substitute at once, a copy in a minute; a drain is a wish |
| [spreading-by-itself](spreading-by-itself.md) | Copies, voters and the directory are spread over failure domains without a rule |
| [stopping-and-starting](stopping-and-starting.md) | A host gives its work up, and takes it back, a little at a time; clients are told |
| [repair-at-peak](repair-at-peak.md) | Copying takes a share of the thread, which falls as work waits longer |
| [stale-disk-readings](stale-disk-readings.md) | A host has the last word on its disk, for copies and for writes |
| [verdicts-under-strain](verdicts-under-strain.md) | Verdicts may not outrun repair; why twenty noisy hosts miss their p99 |
| [one-table-of-peers](one-table-of-peers.md) | One table says how peers fare, and three old rules stay beside the score |
| [waiting-out-stalls](waiting-out-stalls.md) | Silence earns a verdict later where stalls are usual |
| [silent-rack](silent-rack.md) | A silent rack's stall is mostly compiling |
| [repair-in-cells](repair-in-cells.md) | The default throttle lapses for a long repair in a cell, and missing copies go first |
| [dropping-a-turn](dropping-a-turn.md) | A rescue drops the planner's turn, so tables need no slices |
| [trying-cells](trying-cells.md) | Seeds with cells, and real upgrades into them |

## One host

| Entry | Decision |
|---|---|
| [far-copies](far-copies.md) | Echoes stay near their frames, as a far copy breaks two bounds |
| [store](store.md) | One log with an index in memory, raced against RocksDB |
| [store-damage](store-damage.md) | A replica that may have lost a frame is dropped, not rolled back; a last write is mended from parity |
| [shared-flush](shared-flush.md) | The log is written in rounds, and a commit mark shares its flush |
| [flat-store](flat-store.md) | The store's bookkeeping is in flat arrays, and a sync's vouches share a frame |
| [shard-loops](shard-loops.md) | A host's shards are dealt among several threads, each with its own log |
| [head-rules](head-rules.md) | The rules by which a head changes have one home |
| [quick-calls](quick-calls.md) | The usual call takes one quick turn |
| [convoys](convoys.md) | Fewer messages for protected objects gained little |
| [full-disk](full-disk.md) | A write that finds no room spends a reserve, and then waits |
| [one-thread](one-thread.md) | One thread runs the core and its links; a second, game servers' connections |
| [control-thread](control-thread.md) | Control has its own thread, so leases outlast a login storm |
| [one-way-into-a-record](one-way-into-a-record.md) | A call passes named stages, and the type of its access picks the checks |
| [resting-a-loop](resting-a-loop.md) | Rests between turns save a tenth of the CPU but delay activations, so there are none; io_uring gains nothing |
| [speed-cycles](speed-cycles.md) | Where a cycle's CPU time goes; prefetching, small slices and the collector's threshold |
| [one-scheduler](one-scheduler.md) | Background work gets one short slice a turn, claims an even rate under overload, and the heap one account |
| [no-claim-quota](no-claim-quota.md) | The quota of claims refused what hosts had room for |
| [spaced-turns](spaced-turns.md) | Turns are spaced while the thread waits for a core |
| [names](names.md) | A name is looked up afresh, whatever the JVM's cache keeps |
| [speed-overload](speed-overload.md) | Calls queue in the core, activations are shed first, and a write is refused before it could go unanswered |
| [standing-queues](standing-queues.md) | A stall begins no quota on claims, and only a standing queue lowers it |
| [speed-tail](speed-tail.md) | Where the slowest requests lose their time |
| [speed-unsynced-grants](speed-unsynced-grants.md) | Grants and releases still wait for a sync |
| [baseline](baseline.md) | The first whole version, measured against a later one |
| [peers](peers.md) | The rivals get their best settings, and tuned Aeron Cluster is ahead |
| [final-timings](final-timings.md) | Release 0.3.0 beside 0.2.0: every run |
| [performance-of-0.2](performance-of-0.2.md) | Every figure of release 0.2.0, with its method |
| [java-options](java-options.md) | The collector, and an ahead-of-time cache |
| [busy-or-slow](busy-or-slow.md) | Widespread lateness is load, and replaces no host |
| [growing-the-group](growing-the-group.md) | What broke on the way to 3,000 hosts |
| [trouble-on-real-machines](trouble-on-real-machines.md) | Sick hosts, cost and changes on 40 and 240 hosts, and how far those machines can be believed |
| [region-and-dense-target](region-and-dense-target.md) | Which questions need many machines, and why the largest runs wait |
| [dense-runs](dense-runs.md) | What gave way on 10 and 60 dense hosts |
| [loading-ninety-million](loading-ninety-million.md) | An import's order and window, and a start-up cache in the release |
| [scale-of-0.2](scale-of-0.2.md) | The runs on many machines before release 0.3.0 |
| [carrying-the-load](carrying-the-load.md) | What capped 90 million objects at 250,000 activations a second |
| [idle-hosts](idle-hosts.md) | An idle host's cost follows how often it wakes |
| [watching-cheaply](watching-cheaply.md) | Monitoring gathers nothing until someone asks |
| [certificates](certificates.md) | One file for each holder, and refusals after the handshake |
| [calls-name-their-host](calls-name-their-host.md) | With TLS a packet reaches only the host that it is meant for, and unbound certificates end |
| [dense-log](dense-log.md) | Compaction keeps pace with the clients, and other threads read for it |
| [sender-thread](sender-thread.md) | A busy host leaves socket writes to another thread; sending less often gained nothing |
| [hosts-as-pods](hosts-as-pods.md) | One StatefulSet, racks from the pod's zone label, and a hook that waits for `safe-to-stop` |
| [explaining-a-slow-call](explaining-a-slow-call.md) | Shared waits report themselves when long, and a slow call is matched with them afterwards |
| [longer-rests](longer-rests.md) | A crowded loop rests for a third of its followers' answers |
| [warming](warming.md) | Hosts compile rare code as they start; lazier, idle and nice compilers lost |
| [cost-of-a-cycle](cost-of-a-cycle.md) | Where a cycle's CPU goes, and why blocks were not built |
| [cheaper-calls](cheaper-calls.md) | Why a cycle is no cheaper than 0.4.1's |

## Clients

| Entry | Decision |
|---|---|
| [client](client.md) | One state machine; an owner keeps its object through an unknown write; hosts remember ended activations |
| [write-and-release](write-and-release.md) | A hold's last write releases it, and a lease says when every host knows that |
| [native-client](native-client.md) | One C++ library behind a C interface, polled from the game's loop |
| [cpp-layer](cpp-layer.md) | C++ is a layer of headers over that library |
| [csharp-and-openapi](csharp-and-openapi.md) | C# is a layer over that library; the API's description is made from its routes |
| [conformance](conformance.md) | One suite for every language, behind a proxy that edits answers |
| [trades](trades.md) | Pledge in the inventory, decide in the escrow |
| [erasing-in-one-call](erasing-in-one-call.md) | An erasure is a claim, and ends once the directory knows |
| [activating-together](activating-together.md) | Several objects, all or none, in client code alone |
| [updates](updates.md) | Writing without owning, and settling a lost answer |
| [patches](patches.md) | Small changes to large states |
| [transfers](transfers.md) | One mechanism gives atomic writes and letters; each simpler variant breaks |
| [clients-redial](clients-redial.md) | A silent host is dialled again beside its connection, and the one that answers first is kept |
| [due-times](due-times.md) | Due times lie in the envelope, and offers are hints |

## Checking

| Entry | Decision |
|---|---|
| [disasters-in-seeds](disasters-in-seeds.md) | Seeds draw put-backs, gatherings and give-ups amid outages, and so find second owners |
| [simulator](simulator.md) | Faults come as ambushes, and planted bugs show what a sweep can find |
| [disasters-beside-outages](disasters-beside-outages.md) | An outage and a slow handover last through a disaster, and no id may be held in two seats |
| [tests-on-other-seeds](tests-on-other-seeds.md) | Scripted tests are run on other seeds, to show which pass by luck |
| [checker](checker.md) | Epochs and versions state the order, so a history needs no search |
| [lab-faults](lab-faults.md) | A lab delays and cuts inside each host's network port |
| [library-assumptions](library-assumptions.md) | What the code assumes of libraries and the system, and what did not hold |
| [final-check-0-4-1](final-check-0-4-1.md) | What ran on the last code, what failed, and what did not run |
| [upgrade-on-a-starved-machine](upgrade-on-a-starved-machine.md) | Why the upgrade's test needs six cores |
| [final-check-0-4-0](final-check-0-4-0.md) | Clients' records held to each promise, and the four bugs that showed |
| [audit-runs](audit-runs.md) | What each run of the audit showed |
| [trying-callers-and-networks](trying-callers-and-networks.md) | Testers tried certificates, erasures, deployment and network faults, and a reader the changed tests |
| [cost-of-0-5-0s-fixes](cost-of-0-5-0s-fixes.md) | The fixes seemed to cost 15% of the cycles, which did not repeat |
| [trying-the-loss-fixes](trying-the-loss-fixes.md) | Each fix for lost data was tried on real hosts, by a part of the audit that fails on 0.4.1 |
| [faults-that-others-met](faults-that-others-met.md) | Other systems' bugs, and the test for each |
| [judges-of-the-seeds](judges-of-the-seeds.md) | What `--keep-older` may undo, an attendant that goes by packets, and three false alarms |
| [trying-pages-loops-and-updates](trying-pages-loops-and-updates.md) | A tester's trials of 0.5.0's new mechanisms on real hosts |
| [trying-recoveries-and-clients-paths](trying-recoveries-and-clients-paths.md) | A tester's trials of recoveries, overload and clients' paths |
| [crowded-target](crowded-target.md) | The whole target ran at a quarter of its load, with fourteen hosts to a machine |
| [dense-target](dense-target.md) | 200 hosts served three quarters of the target's load, and finished no retirement under it |
| [where-the-time-goes](where-the-time-goes.md) | Each job at full size beside its limit, and what stands in the way |
| [dense-cluster-race](dense-cluster-race.md) | Thirty real machines: one loop or two, ways to rest, and 0.5.0 against the new turns and marks |
| [dense-target-0-5-1](dense-target-0-5-1.md) | 200 hosts served seven eighths of the target's load, and finished three retirements under less |
| [resting-to-make-room](resting-to-make-room.md) | A strained loop rests 2 ms, unless a trial shows that its callers wait for each answer |
| [idle-cores](idle-cores.md) | Two loops, or sockets off the loop, raise a small host's ceiling; one loop stays, since hand-offs are dear on the target |
| [bursts-of-compiling](bursts-of-compiling.md) | Recompiling does not cause a warmed host's bad windows; the rehearsal compacts and fails over again |
| [writing-less](writing-less.md) | A heavy log's marks follow their batches, and moved records have segments of their own |
| [cheaper-moves](cheaper-moves.md) | Larger pages for repair, packed names, and a handover whose receivers set its pace |
| [lost-rack](lost-rack.md) | Where a lost rack's seconds go, and precedence with no privilege |
| [verdicts-near-capacity](verdicts-near-capacity.md) | Why full loops passed for sick hosts, and the examination that now comes first |
| [performance-of-0.5](performance-of-0.5.md) | A plain cycle costs what it did in 0.4.1, and a protected one a tenth more |
| [performance-of-0.5.1](performance-of-0.5.1.md) | The dense lab costs a quarter less than in 0.5.0, and 128 callers who wait for each answer lose 23% |
| [trying-the-last-fixes](trying-the-last-fixes.md) | A tester staged two bugs on real hosts, ran the record before the release, and read the changed tests |
| [final-check-0-5-0](final-check-0-5-0.md) | What ran on this release's last code, what failed, and what did not run |
