# Bugs

Each entry tells how one bug was found, its cause, the fix or the attempts that failed, and its test.
[Known issues](../../docs/known-issues.md) lists those that are open. `bin/index-bugs` writes this page.

## Backups

- [A partial restore can duplicate items (open)](backups/K20-partial-restore-duplicates.md)
- [0.4.0 refused a backup that had met a trade](backups/awaited-part-bars-older-restore.md)
- [A backup believed a mark that heirs no longer do](backups/backup-believes-false-mark.md)
- [A backup that was dated a day ahead could revive erased objects](backups/backup-dated-ahead-revives.md)
- [A backup can fail after its cut, once a class has had a loss](backups/backup-fails-after-its-cut.md)
- [A backup failed at once when its last way into a cluster did not answer](backups/backup-gives-up-on-its-host.md)
- [After `--keep-older`, a backup recorded an object that was on its way as `LOST`](backups/backup-loses-kept-arrival.md)
- [A backup forgot lost names while the directory changed hands](backups/backup-misses-moving-directory.md)
- [A lost name with no trace was new in another group](backups/backup-misses-traceless-names.md)
- [A backup never ended beside a damaged record](backups/backup-never-ends.md)
- [A backup read states through an excluded host](backups/backup-passes-excluded-host.md)
- [Every local user could read backups, exports and data folders](backups/backup-readable-by-all.md)
- [A backup did not say what was `LOST`](backups/backup-records-no-losses.md)
- [A second backup into one folder destroyed a first that had exited 0](backups/backup-twice-at-once.md)
- [A backup exited 0 and could not be restored, beside a cluster's namesake](backups/backup-with-namesake.md)
- [One busy trader failed a whole export](backups/busy-trader-fails-export.md)
- [A restore's dry run and an import overlooked due times](backups/comparisons-overlook-due-times.md)
- [Four faults of the deleted names that exports carry](backups/deleted-names-in-imports.md)
- [A restore passed its dry run, and then hung or left the group closed](backups/due-time-strands-mixed-restore.md)
- [An export at an older spare cluster garbled states](backups/export-at-old-spare-garbles.md)
- [An export through a load balancer could miss an added cluster](backups/export-behind-a-balancer.md)
- [An export could lack an atomic write that 0.4.0 had acknowledged](backups/export-drops-older-part.md)
- [During a restore, an export was short and a look-up said `NOT_FOUND`](backups/export-during-restore.md)
- [After a rebuild, pointers to deleted ids made export and list fail for good](backups/export-fails-for-ever-after-rebuild.md)
- [After a rebuild, restoring a minted id left a pointer to nothing](backups/export-fails-for-ever-after-restore-ids.md)
- [After an import, a deleted name's next object took its old posts again](backups/export-forgets-posts.md)
- [An export missed objects that were handed over beneath it, and exited 0](backups/export-misses-handed-over.md)
- [A second export to one file ruined the first, which exited 0](backups/export-twice-at-once.md)
- [An export ended in a stack trace at a version over 2^53](backups/export-version-stack-trace.md)
- [A backup went on without a record that was given up while it read](backups/give-up-shortens-backup.md)
- [After a give-up, an import replaced objects that were never lost](backups/import-after-give-up.md)
- [A valid import stopped when a large state followed smaller ones](backups/import-large-state.md)
- [An import left out the group's own minted ids, and gave a false reason](backups/import-leaves-out-minted.md)
- [An import dropped letters that its file had](backups/import-loses-letters.md)
- [An import counted lines that it had created as "there already"](backups/import-miscounts-verified.md)
- [An import said "there already" of objects that lacked their lines' letters](backups/import-overlooks-letters.md)
- [After a give-up, an import gave surviving objects two owners](backups/import-overwrites-after-give-up.md)
- [After `--keep-older`, an import gave names their old epochs again](backups/import-repeats-epoch.md)
- [A resumed import exited 0, and never reported the lines that were left out](backups/import-resume-hides-conflicts.md)
- [An import returned letters whose receiver came later](backups/import-returns-letters.md)
- [An import applied half of an atomic write](backups/import-splits-atomic-writes.md)
- [A closed group took imports, and a repeated restore left some of them](backups/import-while-closed.md)
- [`import --with` kept only the last file of a class](backups/import-with-keeps-last.md)
- [A late copy outranked a restored object's at its standbys](backups/late-copy-after-restore.md)
- [A late move undid a restore, and a minted object lived in two clusters](backups/late-move-after-restore.md)
- [A stalled restore wiped a group that had reopened](backups/late-restore-rewrites-open-group.md)
- [A command exited 0 when its output could not be written](backups/list-to-full-disk.md)
- [A verdict that seemed needless broke a backup's cut](backups/needless-verdict-breaks-a-cut.md)
- [No backup could be taken during an upgrade from 0.3.1](backups/no-backup-while-mixed.md)
- [The backup command of 0.3.0 dropped the losses of an upgraded group](backups/old-backup-forgets-losses.md)
- [A new group refused a backup for a rule that its own group had been allowed to keep](backups/old-backup-refused-for-its-rule.md)
- [Restoring an older backup left alive some objects that were minted after it](backups/old-backup-spares-travellers.md)
- [Data of early releases lacks facts that no later one can recover (open)](backups/old-data-has-gaps.md)
- [A partial restore made objects `LOST` that it did not list](backups/part-restore-loses-bystanders.md)
- [A rack that is lost during a restore seemed to keep the group closed for good](backups/rack-lost-in-a-restore.md)
- [A restore never ended if a retired cluster of the backup still ran](backups/restore-after-retirement.md)
- [A restore gave up at a host that had been paused](backups/restore-at-a-laggard.md)
- [A restore left out another group's new object under an erased name](backups/restore-buries-namesake.md)
- [`restore --class ,` restored every class](backups/restore-class-comma.md)
- [With a rack away, a restore closed the group and could not finish](backups/restore-closes-with-a-rack-away.md)
- [A restore dropped the waiting letter of an erased sender, and said nothing](backups/restore-drops-erased-senders-letter.md)
- [A restore left out an object that was never erased](backups/restore-drops-object-made-anew.md)
- [A backup whose class named its standbys could not be restored into another group](backups/restore-elsewhere-named-standbys.md)
- [A restore filled the disks, and the group stayed closed](backups/restore-fills-disks-stays-closed.md)
- [A restore filled the heaps, and left the group closed](backups/restore-fills-heaps.md)
- [A restore flooded the standbys with purges, and gave up with the group closed](backups/restore-floods-standbys.md)
- [A restore hung, with the group closed, when one host froze](backups/restore-hangs-in-write.md)
- [A restore gave a part of an atomic write its new state and its old due time](backups/restore-keeps-old-due-time.md)
- [A head that was found damaged only after a restore had closed the group kept it closed](backups/restore-meets-damaged-head.md)
- [A restore that met one damaged state left the group closed for good](backups/restore-meets-damaged-record.md)
- [A backup with losses needed every cluster to place every class](backups/restore-needs-every-cluster.md)
- [A restore that was refused had already changed the classes](backups/restore-refuses-after-changing-rules.md)
- [A restore into a new group opened a class that was closed](backups/restore-reopens-closed-class.md)
- [A restore asked to be run again when the group was open](backups/restore-says-closed-when-open.md)
- [A restore just after `cluster recover` did not wait for the old leases](backups/restore-skips-recovered-leases.md)
- [A restore turned some deleted escrows into `LOST`](backups/restore-turns-deleted-into-lost.md)
- [A restore turned a lost escrow into `NOT_FOUND`, and a trade then duplicated an item](backups/restore-turns-lost-into-not-found.md)
- [A restore that was run again kept the first run's `--revive-erased`](backups/resumed-restore-keeps-first-options.md)
- [A cluster that could not place a class stopped backups, retirements and rebuilds](backups/small-cluster-stops-backups.md)
- [Beside a class that a cluster cannot place, hosts could not be stopped or drained, and no backup restored](backups/small-cluster-stops-restore.md)
- [After a restore, existing objects were `NOT_FOUND` while their cluster was out of reach](backups/stale-detour-after-restore.md)
- [Undoing a restore kept its losses](backups/undone-restore-keeps-losses.md)

## Clients

- [A refused atomic write named the wrong object](clients/atomic-write-blames-wrong-object.md)
- [An autosave between an unknown send and its repeat doubled the letter](clients/autosave-doubles-letter.md)
- [A call went round its primary by a host of the silent rack](clients/call-goes-round-by-a-silent-host.md)
- [A cancelled mint left its object if the client then closed](clients/cancelled-mint-outlives-close.md)
- [A cancelled mint left its object if the session then ended](clients/cancelled-mint-outlives-session.md)
- [A cancelled party still evicted owners](clients/cancelled-party-evicts.md)
- [C#: a cancelled token still took the object](clients/cancelled-token-still-takes.md)
- [A host of another cluster ended a healthy cluster's sessions](clients/client-evicted-by-other-cluster.md)
- [A client hung up on each stalled host in turn, and lost its lease](clients/client-hangs-up-on-stalls.md)
- [A running client moved to another group, and saved there](clients/client-wanders-to-other-group.md)
- [Only the Java client refused a revoked host](clients/clients-ignore-revocations.md)
- [Closing a session at another cluster's host said that it had expired](clients/close-elsewhere-says-expired.md)
- [Closing an object in a future's stage threw, and kept the object](clients/close-in-stage-keeps-object.md)
- [A close left the cancelled mints of an ended session](clients/close-leaves-cancelled-mint.md)
- [Java's close left the objects of mints that were under way](clients/close-leaves-open-mint.md)
- [Closing an object returned ahead of its last save](clients/close-overtakes-last-save.md)
- [Control characters passed into logs and `--json`](clients/controls-pass-in-json.md)
- [A delete was refused after an atomic write and an unknown save](clients/delete-names-old-version.md)
- [HTTP libraries drop the ids `.` and `..`](clients/dot-ids-leave-the-path.md)
- [An empty party hung `poll` in C++](clients/empty-party-hangs-poll.md)
- [An append to a file with no last newline stopped the native client](clients/glued-pem-stops-native.md)
- [An HTTP caller that shut down its sending side heard nothing](clients/half-closed-http-hears-nothing.md)
- [A deep HTTP pipeline closed the connection without a word](clients/http-pipeline-depth.md)
- [Java could not connect under an authority that the hosts' files lack](clients/java-omits-intermediates.md)
- [A long lease from before a class's protection outlasted the heir's wait](clients/java-owner-after-protect.md)
- [In Java, a mint that ended `UNKNOWN` outlived `close`](clients/java-unknown-mint-stays.md)
- [A rival login corrupted the heap of a game server on the native library](clients/joint-claim-uses-freed-memory.md)
- [A joint claim gave up at a failover, though it was told to wait or take](clients/joint-login-ends-at-a-failover.md)
- [A game crashed at exit, and lost its last saves](clients/last-save-at-exit.md)
- [The login recipe's last save failed as an uncaught exception](clients/last-save-throws-uncaught.md)
- [A mint that was cancelled too late to be withdrawn had one try at its delete](clients/late-cancel-leaves-mint.md)
- [Some calls past a limit are neither `OVERLOADED` nor `TOO_LARGE`](clients/limits-have-other-codes.md)
- [Blocking listeners used up the process's threads, and the client died](clients/listeners-kill-the-client.md)
- [Owners were revoked while their listeners waited for a thread](clients/listeners-miss-their-time.md)
- [Saving many `Live`s took every thread that the process could have](clients/live-burst-takes-all-threads.md)
- [A host whose HTTP port was full failed its health checks](clients/live-fails-at-a-full-port.md)
- [A `Live` that was being played was given up, unsaved, to a wait](clients/live-gives-way-to-a-wait.md)
- [`Live.save` denied a change that was saved](clients/live-save-refused-but-saved.md)
- [A `Live` save that could never succeed was `UNKNOWN` for ever](clients/live-too-large-is-unknown.md)
- [`Live` missed its handover behind the game's parallel stream](clients/live-waits-for-common-pool.md)
- [In a group of one cluster, mints failed as `INVALID` after a busy spell](clients/mint-invalid-after-a-rush.md)
- [A 430-byte request broke the links between hosts](clients/nested-unknown-fields.md)
- [An observer that threw once hung calls, or silenced every `onLost`](clients/observer-throws.md)
- [No command could name some objects](clients/odd-ids-out-of-reach.md)
- [Game servers from before a rebuild closed new ones' sessions](clients/old-client-closes-strangers-session.md)
- [An HTTP client from before a rebuild wrote under a new client's grant](clients/old-client-writes-as-stranger.md)
- [An upgrade step could keep 0.4.0's Java games from starting](clients/old-java-cannot-read-new-file.md)
- [One successful mint made two objects](clients/one-mint-makes-two-objects.md)
- [A game that had used OpenSSL could crash at exit](clients/openssl-freed-at-exit.md)
- [A last save that the client refused left the object owned](clients/oversize-last-save-keeps-object.md)
- [In a polled C# game, a task's second awaiter went on in the thread pool](clients/polled-awaits-leave-the-loop.md)
- [A polled C# game that exited after an await hung for ever](clients/polled-exit-hangs.md)
- [A long chain of promises overflowed a host's stack](clients/promise-chain-overflows.md)
- [In an outage each Python call waited for the timeouts of all before it](clients/python-calls-queue-for-session.md)
- [A cancelled Python activation ran on, and kept its object](clients/python-cancel-keeps-object.md)
- [In Python, a cancelled mint outlived the client](clients/python-cancelled-mint-stays.md)
- [A Python game hung at its exit](clients/python-exit-hangs.md)
- [Replacing a certificate or the authority evicted Python's game servers](clients/python-keeps-old-certificate.md)
- [Python went on using a host whose authority had been removed](clients/python-keeps-removed-authority.md)
- [Python's `write(None)` emptied the object](clients/python-none-wipes.md)
- [The Python client outlived a session that a call had found expired](clients/python-outlives-expired-session.md)
- [A Python write of 5 MiB ended unknown, and blocked every later one](clients/python-oversize-write-wedges.md)
- [Python refused an authority that was no root](clients/python-refuses-own-authority.md)
- [In Python, a release could overtake the last save, and a closed client came back to life](clients/python-release-overtakes-save.md)
- [Python lost sessions for as long as one host was silent](clients/python-renews-at-silent-host.md)
- [A Python game that cancelled every task left its mints](clients/python-shutdown-leaves-mints.md)
- [Python went on writing into a dead connection after its host's name had moved](clients/python-stays-at-old-address.md)
- [Python over TLS raised `AttributeError` when a host died, and releases hung](clients/python-tls-close-throws.md)
- [The Python client began a wait again in full at each repeat](clients/python-wait-starts-over.md)
- [A cancelled mint stayed if its undoing failed while the session lasted](clients/refused-deletion-leaves-mint.md)
- [A path that failed again soon after an outage held calls for 8 s](clients/relapse-is-left-late.md)
- [After one unknown save, a second login dropped the owner's last save](clients/unknown-write-forfeits-last-save.md)
- [Half of a surrogate pair in UTF-16 changed an id](clients/utf16-changes-id.md)

## Commands

- [With no locale, arguments beyond ASCII were spoilt in silence](commands/arguments-in-c-locale.md)
- [A class file that was not UTF-8 was applied with other rules than it had](commands/class-file-not-utf8.md)
- [A host in a container, killed during its first start, never started again](commands/launcher-lock-own-pid.md)
- [Two containers that share a cache folder break each other's lock](commands/launcher-two-containers.md)
- [A listing with TLS failed on one starved handshake](commands/listing-churns-handshakes.md)
- [`tenure load` sent a retired cluster's players past its heir](commands/load-passes-the-heir.md)
- [In a lab with TLS, `tenure load` played as an operator](commands/load-plays-as-operator.md)
- [After the clock was set back, a host's start waited for it to catch up](commands/lock-from-the-future.md)
- [With no locale, `object show` denied an object that exists](commands/show-in-c-locale.md)
- [A cut-off cluster denied an object that a newer cluster had minted](commands/show-not-found-behind-a-cut.md)
- [Commands ran far past their time limits](commands/time-limits-are-overrun.md)
- [A cancelled mint's object stayed if a host was down after the outage](commands/undo-gives-up-on-a-down-host.md)
- [A grant showed a write that was on two racks, and their loss undid it](commands/unknown-write-shown-short.md)
- [An emoji at one place in a YAML file gave a stack trace](commands/yaml-emoji-at-boundary.md)

## Configuration

- [After several rebuilds, one version of the configuration had two values](configuration/K8-two-values-one-version.md)
- [Claims of old sessions ended `UNAVAILABLE` in a cluster that was added again](configuration/added-again-claims-unavailable.md)
- [Adding a retired cluster again cut its owners' minute short](configuration/added-again-cuts-the-minute.md)
- [After its cluster is added again, a live session's claims are told that it has expired](configuration/added-again-refuses-claims.md)
- [A cluster that was added back refused its game servers' logins for a minute](configuration/added-back-refuses-logins.md)
- [`apply` added a cluster whose shards differed from the file's](configuration/apply-adds-other-shards.md)
- [`apply` exited 0 though the cluster that it retired had been added back](configuration/apply-blesses-rejoined-cluster.md)
- [A claim ended `UNKNOWN` at a retirement, though it had been granted nothing](configuration/claim-unknown-at-a-retirement.md)
- [A retirement's directory waited for its objects](configuration/directory-waits-behind-objects.md)
- [An empty `group:` line switched `apply`'s guard off](configuration/empty-group-line.md)
- [A second group was founded though a listed cluster's seed was silent](configuration/founding-ignores-listed-clusters-seeds.md)
- [All keepers shipped a slot whose leaver had only waited its turn](configuration/keepers-ship-for-a-waiting-leaver.md)
- [After rebuilds, a vote that lost is finished under the winner's number](configuration/losing-vote-finished.md)
- [Any number was taken for true](configuration/number-taken-for-consent.md)
- [A refused host that was put back said that objects do not exist](configuration/refused-host-folds.md)
- [A stall turned a live retired cluster's reserved ids into objects](configuration/reservation-real-after-live-retirement.md)
- [A consent to a founding lapsed though the vote was held](configuration/second-founding.md)
- [A cut-off, retired cluster showed an old state](configuration/show-at-retired-cluster.md)
- [A host that had missed a class said that there was no such class](configuration/stale-host-denies-class.md)
- [A founder that stalled could found a second group](configuration/stalled-founder.md)
- [Two foundings at the same moment both won](configuration/two-foundings.md)

## Erasure

- [A backup that was taken during an erasure needed `--revive-erased`](erasure/backup-during-erasure-refused.md)
- [`--revive-erased` for a missing archive revived this group's erasures](erasure/copy-revives-erased.md)
- [An erasure let a stalled archiver lose others' changes](erasure/erase-frees-a-batch-for-a-rival.md)
- [An erasure went by the operator's clock](erasure/erase-goes-by-operators-clock.md)
- [Erased states stayed in a killed archiver's temporary files](erasure/erase-leaves-states.md)
- [An erasure that stops could leave an empty object](erasure/erase-makes-empty-object.md)
- [An erasure of names from a Windows list erased nobody](erasure/erase-misses-crlf-names.md)
- [An erasure missed a replica that moved meanwhile](erasure/erase-misses-new-replica.md)
- [An erasure ended while a host that had the state was down](erasure/erase-overlooks-down-host.md)
- [A repeated erasure can erase the name's next object](erasure/erase-repeat-erases-twice.md)
- [An erasure skipped a retired cluster that was cut off](erasure/erase-skips-cut-off-retired.md)
- [An erasure skipped a retired cluster once its name was used again](erasure/erase-skips-retired-namesake.md)
- [An erasure hid a minted object's deletion](erasure/erase-swallows-deletion.md)
- [A restore brought back a minted object that a game had erased](erasure/erased-minted-id-comes-back.md)
- [A restore brought back an erased object once its cluster was abandoned](erasure/erased-returns-after-abandon.md)
- [`--keep-older` served objects that were erased since the snapshot](erasure/erased-returns-with-keep-older.md)
- [A restore made an erased player's partners LOST](erasure/erasing-one-loses-partners.md)
- [Erasing an id before it was minted hid its history for good](erasure/erasure-hides-later-mint.md)
- [A power cut could put erased states back on a host's disk](erasure/erasure-undone-by-power-cut.md)
- [Erasures took minutes, and some never finished](erasure/erasures-are-slow.md)
- [After an abandonment, another group's backup revived the erased](erasure/higher-era-revives-erased.md)
- [An erasure of 6,400 names never ended](erasure/large-erasure-never-ends.md)
- [A late purge erased a restored object's copies at its standbys](erasure/late-purge-after-restore.md)
- [A letter at a full inbox stopped an erasure](erasure/letter-blocks-erasure.md)
- [A moment lacked the next object of a name that was erased twice](erasure/moment-after-repeated-erase.md)
- [A moment told an erased object from its name's next one by clocks](erasure/moment-erases-by-clock.md)
- [A power cut brought erased states back into an archive's folder](erasure/power-cut-undoes-archive-erasure.md)
- [An erasure timed out while a host went through its log](erasure/purge-crawls-beside-clients.md)
- [A refused erasure made an object's letters return at once](erasure/refused-erase-returns-letters.md)
- [The directory never heard of an erasure whose name was used again](erasure/remade-name-forgets-erasure.md)
- [An erasure that is repeated as a new request erases the name's next object](erasure/repeated-erasure-takes-next-object.md)
- [A restore counted erased objects as restored](erasure/restore-counts-erased.md)
- [A restore brought an erased object back if its id was on its way to another cluster](erasure/restore-revives-erased-traveller.md)
- [A restore into another group brought erased objects back](erasure/restore-revives-erased.md)
- [A restore that was run again kept an object that it said it had left out](erasure/resumed-restore-keeps-erased.md)
- [0.4.0's erasures were lost with their cluster for an hour after the upgrade](erasure/rolling-upgrade-forgets-erasures.md)

## History

- [An archive that was put back hid its hole](history/archive-put-back-hides-hole.md)
- [A clock decided whether a cluster's changes came before a base](history/base-joins-by-clock.md)
- [After waiting for a backup, an archiver took no base for minutes](history/base-rests-after-waiting.md)
- [Deleting a base's damaged file stopped all later moments](history/broken-base-is-not-replaced.md)
- [After a clock jumps ahead and back, the feed withholds moved objects' changes](history/clock-jump-stalls-feed.md)
- [After the clocks are set back, the feed gives a moving object's changes out of order](history/clock-step-misorders-feed.md)
- [One damaged footer stopped every tail, moment and base](history/damaged-file-blocks-the-archive.md)
- [A cluster that left while dark left a gap with no end](history/dark-cluster-leaves-open-gap.md)
- [The feed was out of order across a gap](history/feed-misorders-across-gap.md)
- [The feed gave an object's new saves before those that were lost](history/feed-misorders-anew.md)
- [After disks were put back, the feed gave an undone save last](history/feed-misorders-put-back.md)
- [The feed gave a restore before the saves that it undid](history/feed-misorders-restore.md)
- [One flipped bit in a footer dropped rows](history/footer-bit-drops-changes.md)
- [A restore applied an unrelated group's erasures](history/foreign-archive-deletes.md)
- [An archiver lived on and archived nothing](history/full-temp-ends-archiving.md)
- [Names deleted in a gap were never told if their cluster retired](history/gap-deletion-lost-in-retirement.md)
- [A gap's deletions were lost with the archiver that took its base](history/gap-lacks-deletions.md)
- [Switching history off dropped changes with no gap](history/history-off-drops-changes.md)
- [Changes of long rules grew the configuration until no change could be made](history/history-outgrows-configuration.md)
- [A moved object's last state never followed a gap](history/last-state-never-follows-a-gap.md)
- [A cluster that was retired while dark spoilt moments when it came back](history/late-batch-spoils-moments.md)
- [A retiring cluster was called safe with changes unarchived](history/late-history-calls-a-cluster-safe.md)
- [A moment lacked objects that were imported in a trade](history/moment-drops-imported.md)
- [A moment's restore emptied a later class without history](history/moment-empties-later-class.md)
- [A moment lacked the fence that an import had raised](history/moment-forgets-imported-fence.md)
- [A moment's restore skipped a later class with history](history/moment-skips-later-class.md)
- [Moves were out of order after a change of parts](history/new-parts-misorder-moves.md)
- [A restore just before a change of parts was no gap](history/new-parts-miss-a-restore.md)
- [No base followed the retirement of a dark cluster](history/no-base-after-an-outage.md)
- [With archivers of two releases, a planned retirement made a false gap](history/old-archiver-never-ends-retired.md)
- [A gap's deletions missed the feed if the last base was 0.4.0's](history/old-base-loses-deletions.md)
- [An older command could switch history off](history/old-command-ends-history.md)
- [After a partial restore, moments lacked the later saves of unlisted traders](history/part-restore-freezes-moments.md)
- [A reader could run `top`, and a limited certificate could erase](history/reader-runs-top.md)
- [Forming a retired cluster anew made a false gap](history/reformed-cluster-makes-gap.md)
- [A cluster's return made the moments of its absence unbuildable](history/rejoin-refuses-moments.md)
- [A cluster that was retired twice counted as archived](history/retired-again-counts-as-ended.md)
- [What the archiver assumed of S3 and its SDK](history/s3-assumptions.md)
- [An archive that was behind as a whole told of no gap](history/stalled-archive-tells-no-gap.md)
- [`/v1/status` lacked `unarchived`](history/status-omits-unarchived.md)
- [The feed was out of order after a change of parts](history/tail-after-more-parts.md)
- [A consumer that died lost the lines in its pipe](history/tail-skips-changes.md)

## Hosts

- [Calls were refused as `OVERLOADED` by hosts that had only stood still](hosts/K22-refused-for-a-stall.md)
- [An exception in one of MicroRaft's handlers was passed over](hosts/K29-raft-exception-passed-over.md)
- [Installing the controller's snapshot took longer as the log aged](hosts/K30-snapshot-stalls-with-age.md)
- [An election or a failed scrape reset the alerts](hosts/alerts-reset-at-an-election.md)
- [A network that was slow for all was taken for silent hosts](hosts/all-late-excludes.md)
- [A healthy host is set aside for a busy spell](hosts/busy-spell-sets-aside.md)
- [A host that was closed in a test's process reported a bug](hosts/closing-host-reports-a-bug.md)
- [Each election gave a dead game server a whole lease again](hosts/elections-put-off-leases.md)
- [A killed rack swamps a crowded leader](hosts/killed-rack-costs-leases.md)
- [A large cluster that fell behind sent its voters more](hosts/large-clusters-lose-leases.md)
- [Late answers put off a host's next renewal, until its lease ended](hosts/late-answers-end-host-leases.md)
- [On very slow disks a new leader resigned, or none was elected](hosts/leader-deposed-on-slow-disks.md)
- [One pause of a host that had been a little late passed for gross slowness](hosts/one-pause-passes-for-gross.md)
- [One restarted voter kept its cluster closed beside a dark one](hosts/one-restart-closes-cluster.md)
- [No session opened for 15 s, once, after voters were paused](hosts/paused-voters-stall.md)
- [The rehearsal had no compaction and no failover](hosts/rehearsal-misses-failover.md)
- [A cut-off cluster's hour ends if all its hosts restart at once](hosts/restart-ends-isolation-limit.md)
- [In a cut-off cluster, a restarted host refused its owners' saves](hosts/restart-while-cut-off.md)
- [An heir that restarted outwaited a dark cluster again](hosts/restarted-heir-waits-again.md)
- [A leader that had just restarted told owners that their standing was over](hosts/restarted-leader-gives-no-lease.md)
- [A dead game server's session lasted while the voters kept restarting](hosts/restarting-voters-keep-dead-session.md)
- [A leader's restart ended its owners' minute to save](hosts/retired-restarts-evict.md)
- [With its other hosts drained, a sick host was given shards' lead twice a second](hosts/sick-host-leads-again.md)
- [A leader that was set aside kept its office](hosts/sick-leader-keeps-office.md)
- [On slow hosts the clients saved nothing and opened no session](hosts/slow-answers-dropped.md)
- [If every disk takes seconds to sync, hosts are excluded](hosts/slow-disks-exclude-hosts.md)
- [On disks that take two seconds to sync, a save can end `UNKNOWN`](hosts/slow-disks-unknown.md)
- [Disks that take over a second to sync stopped every save](hosts/slow-syncs-stop-saves.md)
- [Hosts that stalled for 1.2 s saved next to nothing](hosts/stalling-hosts-save-nothing.md)
- [A starved cluster that lost its leader's rack ended its sessions](hosts/starved-rack-evicts.md)
- [When a whole cluster began to starve, a healthy host could be set aside](hosts/starving-witness-accuses.md)
- [Asking how a large group stood kept it from standing](hosts/surveys-starve-leaders.md)
- [A host exited when a shard left it during a search for tickets](hosts/ticket-search-stops-host.md)
- [Replacing a voter gave every dead game server a new lease](hosts/voter-change-renews-dead-session.md)
- [Voters that rebooted one at a time ended every session of a cut-off cluster](hosts/voters-in-turn-end-sessions.md)
- [Behind one cut link `session end` never ended, and owners were never told `wanted`](hosts/voters-renew-past-the-leader.md)

## Letters

- [A chain of atomic writes overflowed the client's stack](letters/atomic-chain-overflows-stack.md)
- [An acknowledged atomic write could be undone in objects that survived](letters/atomic-write-undone.md)
- [A call that waited for a ticket crashed its host](letters/courier-spins.md)
- [A delivered post ended as `UNAVAILABLE`](letters/delivered-post-refused.md)
- [A flood can make another poster's delayed post `TOO_OLD`](letters/flood-ages-posts.md)
- [A grant said `created` of an object that held a sword](letters/grant-after-a-trade.md)
- [Half an emoji lost a post, and sent a letter to a stranger](letters/half-emoji-key-drops-post.md)
- [During a handover, refused updates and posts were `UNKNOWN` at every repeat](letters/handover-makes-refusals-unknown.md)
- [An atomic write within one cluster waited for another that had just gone dark](letters/local-trade-waits-for-dark-cluster.md)
- [A second login during a trade duplicated an item](letters/login-during-trade.md)
- [A look was refused as `OWNED` during a retirement](letters/look-says-owned.md)
- [A lost escrow kept its player from logging in](letters/lost-escrow-bars-login.md)
- [An object that was `LOST` through an atomic write took letters and posts](letters/lost-object-takes-letters.md)
- [C#: `Mail` stayed pending after a failed `InboxAsync`](letters/mail-forgotten-after-failed-inbox.md)
- [A burst of posts cost a native client all its objects](letters/post-burst-ends-session.md)
- [A name that was lost twice could take an old post again](letters/post-repeats.md)
- [One poster could make others' new posts `TOO_OLD`](letters/poster-makes-posts-too-old.md)
- [After its class was protected, an object that traded could not be saved for 10 s](letters/protecting-stops-trades.md)
- [A post that was refused arrived](letters/refused-post-arrives.md)
- [Repeating an unknown send sent its letter twice](letters/repeat-sends-letter-twice.md)
- [The repeat of a delivered post was `LOST`, `NOT_FOUND` or `INVALID`](letters/repeated-post-refused.md)
- [A stalled `accept` collected a second time](letters/stalled-accept-collects-twice.md)
- [Steady posts to one receiver ended `UNKNOWN`, and then `TOO_OLD`](letters/steady-posts-end-unsettled.md)
- [A name's next object refused posts until a time that lay ahead](letters/tombstone-fences-ahead.md)
- [History named the next owner as the writer of an atomic write](letters/trade-blamed-on-next-owner.md)
- [Letters that waited for one full inbox stopped all others](letters/waiting-letters-stop-the-mail.md)

## Networks

- [A bypass stayed on a host that was set aside](networks/bypass-keeps-sick-host.md)
- [New states passed a host that a strict rule excludes](networks/bypass-through-excluded-host.md)
- [A game's child processes kept the native client's sockets](networks/children-keep-sockets.md)
- [A broken link between two rack-mates shut another cluster out of some objects](networks/contact-cut-from-rack-mate.md)
- [A host that could not hear its leader kept its shards, and refused every claim on them](networks/deaf-host-keeps-its-shards.md)
- [While DNS was silent, a busy game server lost its session](networks/dns-outage-ends-busy-sessions.md)
- [Connections that a firewall forgot cost every owner its objects](networks/forgotten-connections.md)
- [A leader that lost its route to one rack stopped every save](networks/half-cut-leader-stays.md)
- [The largest states never crossed a slow link in time](networks/large-state-on-slow-link.md)
- [One host's lost wide-area route stopped its whole cluster, if it led](networks/leader-cut-from-wan.md)
- [A host that stopped leaked a buffer for each of its links](networks/link-leaks-at-stop.md)
- [A host that listened on a name advertised its IP address](networks/listen-name-advertises-ip.md)
- [A failed look-up at boot stopped a host for good under systemd](networks/listen-name-late.md)
- [A host whose port drops large packets holds the calls that enter there](networks/narrow-host-holds-calls.md)
- [One lost link stopped every save](networks/one-link-stops-all-saves.md)
- [One sick host behind a name kept new clients out](networks/one-sick-address-blocks-name.md)
- [One class's rule leaves every class without a bypass](networks/other-class-bars-bypass.md)
- [In a cluster of two, a leader that came back from a pause was marked down](networks/pair-marks-leader-down.md)
- [A primary with no wide-area route could save no escrow and create no name](networks/primary-cut-from-wan.md)
- [A lost route between two racks closed most shards](networks/racks-apart-stop-logins.md)
- [What went through a third host always queued behind states](networks/relayed-control-behind-states.md)
- [A voter that restarts beside a lost link does not vote again](networks/restarts-beside-lost-link.md)
- [A host's short name stayed at its old address for 30 s](networks/short-names-go-stale.md)
- [A silent name server made clients and hosts start a thread for each dial](networks/silent-dns-grows-threads.md)
- [On a slow network, every cluster lost its standing](networks/slow-network-ends-standing.md)
- [A slow network sheds saves, and the largest states](networks/slow-network-sheds.md)
- [A stalled reader of the logs hung the whole cluster](networks/stalled-log-hangs-hosts.md)
- [A call from another cluster met two silent contacts in a row](networks/two-silent-contacts.md)
- [A wait slept on after its host lost a route](networks/wait-sleeps-on-lost-route.md)
- [Copies to a standby passed an excluded host](networks/wan-bypass-through-excluded-host.md)

## Overload

- [Adding a cluster whose heap could not open a class stopped saves](overload/add-without-heap-stops-saves.md)
- [Repair and handover cost a nearly full cluster its activations](overload/background-work-refuses-claims.md)
- [A burst of saves took a backup's disk past a strict `freedisk` bound](overload/burst-passes-freedisk.md)
- [A host that refused logins was never demoted, as its neighbours were busy](overload/busy-hosts-bar-demotion.md)
- [A burst of claims on large objects ended their holder](overload/claims-crash-the-holder.md)
- [In a crowd, a client has a fourth connection](overload/crowd-takes-fourth-connection.md)
- [A crowd's saves delay grants](overload/crowds-delay-grants.md)
- [A full host was demoted late, and then lost all of its primaries](overload/demotion-takes-all-primaries.md)
- [A distant `wait` starved on an object that three clusters wanted](overload/distant-wait-starves.md)
- [A burst of large grants held leases up, and every object was lost](overload/grant-burst-ends-session.md)
- [Grants that waited for a dark standby held up others](overload/grants-starve-grants.md)
- [A handover began slowly, and then took a quarter of the thread](overload/handover-ramps-at-each-end.md)
- [Some senders of a handover nearly stopped](overload/handover-window-closes.md)
- [A host's room was judged for each shard and class alone](overload/hosts-room-judged-alone.md)
- [A burst of large looks held up new HTTP connections](overload/large-looks-delay-connections.md)
- [A large save never left while small ones kept the window full](overload/large-save-starves.md)
- [Hundreds of late grants at once stopped all lodging](overload/late-grants-raise-the-median.md)
- [A burst of looks cost a game server all its objects](overload/look-burst-ends-session.md)
- [A burst of looks at one large object ended the host](overload/look-burst-kills-host.md)
- [A burst of looks had large saves refused](overload/looks-refuse-saves.md)
- [Looks that waited for a dark standby crowded out reads](overload/looks-starve-reads.md)
- [Looks that waited for a paused replica ended their primary](overload/looks-wait-uncounted.md)
- [Look-ups of large states ended every host of the cluster](overload/lookup-burst-oom.md)
- [Classes that did not fit the heap were accepted, and the cluster never stayed up](overload/many-classes-crash-loop.md)
- [A large save was refused for good, though other hosts had room](overload/no-room-beside-roomy-spares.md)
- [Calls were refused for ten times the wait that they would have had](overload/one-stall-is-multiplied.md)
- [Repair crawled on hosts that had time for it](overload/peers-refusals-slow-repair.md)
- [Releases of large objects during a failover put every host in a crash loop](overload/release-burst-failover-oom.md)
- [Releases while a backup stalled ended each member of the shard in turn](overload/releases-crash-the-shard.md)
- [Hosts that had just saved 58 objects of 4 MiB could not start](overload/restart-oom-large-states.md)
- [After a run of large saves, no host could start](overload/restart-runs-out-of-memory.md)
- [A burst of roaming activations ran two of the home's three hosts out of heap](overload/roaming-burst-oom.md)
- [A rush for large objects that have standbys ended their holder](overload/roaming-rush-oom.md)
- [A burst of small saves held renewals up, and every object was lost](overload/save-burst-ends-session.md)
- [A burst of look-ups at large states held up other owners' saves](overload/show-burst-stops-saves.md)
- [A silent standby cluster ran the holder out of heap](overload/silent-standby-oom.md)
- [A host that had recovered went on refusing claims](overload/slow-after-overload.md)
- [One slow follower made its neighbours refuse logins for minutes](overload/slow-follower-stalls-cell.md)
- [Repair after a rack's loss seemed to begin late and take half a minute](overload/slow-repair.md)
- [`status` said that every shard conformed while every save was refused](overload/status-green-while-no-room.md)
- [Polling the status took the thread that renews leases](overload/status-starves-control.md)
- [A distant `take` was never granted while a server near the object kept taking it](overload/staying-take-starves.md)
- [A host ran out of heap at every start](overload/too-many-classes-stored.md)
- [Near capacity, healthy hosts were set aside one after another](overload/verdicts-cascade-near-capacity.md)
- [Verifications that kept each other from ending](overload/verifications-crowd-each-other.md)

## Ownership

- [A suspended game server went on owning its objects](ownership/K16-suspended-clock.md)
- [A change of primary can leave a grant that nobody was told of](ownership/K18-stray-grant.md)
- [A wait that had ended still evicted an owner](ownership/bygone-wait-evicts.md)
- [`yieldingToWaiters` handed over to a waiter that had gone](ownership/bygone-wait-hands-over.md)
- [Closing a class denied the repeat of a claim or mint that was granted](ownership/closed-class-denies-repeat.md)
- [No name could be created after one of two directory keepers died](ownership/directory-waits-for-ever.md)
- [Hosts that were frozen with their clocks went on trusting their leases](ownership/frozen-clocks.md)
- [A frozen cluster granted a protected object's older state](ownership/frozen-cluster-grants.md)
- [An owner on HTTP was never told that its class had been protected](ownership/http-owner-after-protect.md)
- [An HTTP owner kept an object that its cut-off cluster had lost to an heir](ownership/http-owner-outlives-protection.md)
- [`isOwned` turned false, and then true again](ownership/lapsed-hold-returns.md)
- [The voters renewed a session that the leader had just decided to end](ownership/late-renewal-of-ending-session.md)
- [Past 1,024 takes from one game server, owners were revoked without being asked to save](ownership/many-takes-revoke-untold.md)
- [A planned retirement gave some owners 20 s to save, not a minute](ownership/minute-to-save.md)
- [A claim that was under way was called the owner](ownership/own-claim-called-the-owner.md)
- [Claimants on the owner's own client lost their turn](ownership/own-claimants-lose-their-turn.md)
- [Claims that queued in one Java client filled its heap, and timed out](ownership/own-claims-queue-badly.md)
- [An heir waited 77 s for a retired cluster, where 30 are promised](ownership/parting-wait-too-long.md)
- [An activation that was refused had been granted](ownership/refused-claim-is-granted.md)
- [A take that was refused as `OVERLOADED` still evicted the owner](ownership/refused-take-evicts.md)
- [Of two takes of one object, one can need 26 s](ownership/second-take-waits-twice.md)
- [When five voters became three, a dead game server got a new lease](ownership/shrink-renews-dead-session.md)
- [A host that missed the end of a restore expired the sessions opened after it](ownership/stale-host-expires-new-sessions.md)
- [A stale host vouched for put-back disks to owners and looks](ownership/stale-host-lets-old-owner-save.md)
- [A host that was out of touch vouched for disks that were put back](ownership/stale-host-vouches.md)
- [A late copy of a claim was granted by the next primary](ownership/stray-grant.md)
- [A distant take evicted an owner after its class was closed](ownership/take-evicts-in-closed-class.md)
- [A take that followed the same client's wait hid the object's creation](ownership/take-hides-creation.md)
- [A newcomer went ahead of a `take`, and of waiters](ownership/take-is-robbed.md)
- [Under a lease of two minutes, a take evicted the owner and was never granted](ownership/take-never-ends.md)
- [A take revoked an owner that had not been asked to save](ownership/take-revokes-untold-owner.md)
- [A take could start over, and last 24 s](ownership/take-starts-over.md)
- [A take behind the same client's wait took nothing](ownership/take-stuck-behind-own-wait.md)
- [Takes past a session's limit waited, and were not refused](ownership/takes-past-the-limit-wait.md)
- [A `take` that was timed out with `completeOnTimeout` still evicted the owner](ownership/timed-out-take-evicts.md)
- [A claim that was refused for want of a standby took its object out of service](ownership/trapped-by-refused-claim.md)
- [An update at an heir repeated the epoch of a dark cluster's grant](ownership/update-repeats-epoch.md)
- [Setting the wall clock ahead made two owners, where the uptime follows it](ownership/uptime-follows-wall-clock.md)
- [A wait was thrown out of the line by its own earlier copy](ownership/wait-ended-by-own-copy.md)
- [`config retire --wait` exited 0 in the middle of a handover](ownership/wait-ends-at-a-failover.md)
- [Past 100,000 wanted objects, an owner was not told of a `wait`](ownership/wait-untold-past-limit.md)
- [A claim that waited across its class's protection was told that it needed no standing](ownership/waiter-granted-across-protection.md)
- [A waiter lost its place when the object moved (open)](ownership/waiter-loses-place-in-a-move.md)
- [Wall clocks decide what a moment holds, and whether a post is dated ahead](ownership/wall-clocks-decide.md)
- [A withdrawn `take` from another cluster still evicted the owner](ownership/withdrawn-take-evicts.md)
- [Several takes, each withdrawn in time, together revoked the owner](ownership/withdrawn-takes-add-up.md)
- [Waits that were over still filled the line](ownership/withdrawn-waits-fill-the-line.md)
- [Waits that were withdrawn kept a free object from everyone](ownership/withdrawn-waits-lock-free-object.md)

## Placement

- [Saves were acknowledged with every copy in one rack](placement/K11-all-copies-in-one-rack.md)
- [`class apply` stopped saves without `--force`](placement/class-apply-stops-saves.md)
- [Copies take a disk past a strict `freedisk` bound](placement/copies-pass-freedisk.md)
- [In cells the default throttle lapsed after ten seconds](placement/default-throttle-lapses.md)
- [A delete was acknowledged on replicas that broke the rules](placement/delete-outside-the-rules.md)
- [A drain of a host that was down stalled without saying so](placement/drain-never-ends.md)
- [A drain left every copy in one rack, which stopped saves](placement/drain-stops-saves-in-one-rack.md)
- [Removing a drained rack took the controller with it](placement/drained-hosts-hold-the-controller.md)
- [A term that committed before it was recorded lost an acknowledged write](placement/early-term-joined-late.md)
- [Each election began the wait for a dead host again](placement/elections-put-off-repair.md)
- [An excluded host passed on states from other clusters](placement/excluded-host-forwards-states.md)
- [A host that a new rule excluded went on getting states](placement/excluded-host-gets-new-states.md)
- [A partial restore's `--force` also forced its rules](placement/force-forces-rules.md)
- [Saves were acknowledged against a count rule on `freedisk`](placement/freedisk-count-rule.md)
- [Hosts near their `freedisk` bound leave a shard with one complete copy](placement/freedisk-leaves-one-copy.md)
- [An heir that cannot place a class kept its objects from everyone](placement/heir-cannot-place.md)
- [A shard with one copy waited for those with two](placement/last-copies-share-the-throttle.md)
- [After a rebuild, objects that were minted elsewhere still waited for replacements](placement/last-rack-refuses-arrivals.md)
- [Hosts that were declared lost, but only cut off, went on saving](placement/lost-hosts-go-on-saving.md)
- [A claim on a lost shard was told that it "is changing its primary"](placement/lost-shard-changes-primary.md)
- [A mistyped address range stopped hosts](placement/mistyped-range-stops-hosts.md)
- [A blank host called any host drained and safe to stop](placement/new-host-says-drained.md)
- [A new primary refused the calls that it had been holding](placement/new-primary-refuses-calls.md)
- [Repair does not make a returning host fetch more](placement/repair-outruns-a-return.md)
- [The repeat of an update or post was acknowledged on replicas that break a strict rule](placement/repeat-passes-strict-rule.md)
- [Replicas went to and fro near a `freedisk` bound](placement/replicas-never-rest.md)
- [An acknowledged write is withheld if every member restarts and one stays away](placement/restarts-withhold-last-writes.md)
- [A rack that came back deleted its own complete copies](placement/returning-rack-lacks-a-shard.md)
- [An odd value in a rule stopped the host that was asked](placement/rule-value-stops-host.md)
- [`safe-to-stop` counted a voter that had lost its log](placement/safe-to-stop-counts-blank-voter.md)
- [`safe-to-stop` passed hosts that had the only complete copies](placement/safe-to-stop-former-holder.md)
- [`safe-to-stop` counted on a spare whose disk was full](placement/safe-to-stop-full-spare.md)
- [A host that lacked a new class called the holder of its only copies safe](placement/safe-to-stop-misses-new-class.md)
- [A substitute that had lost its first write let a rebuild drop an acknowledged save](placement/substitute-loses-first-write.md)
- [One bad sector on a substitute let a rebuild serve older states](placement/substitute-loses-its-copy.md)
- [The placer gives up on strict rules that have a layout](placement/tangled-rules.md)
- [A class's first writes reached hosts that its rules exclude](placement/vacant-hosts-get-first-writes.md)
- [`safe-to-stop` said yes for a host that backups need](placement/vacant-replica-called-safe.md)
- [A write that was under way as a rule was bent said that it was within the rules](placement/write-hides-bent-rule.md)

## Recovery

- [`config give-up` ends every session of its cluster (open in part)](recovery/K25-give-up-evicts.md)
- [A rebuild of replicas could stop under lasting overload](recovery/K28-rebuild-stops-under-overload.md)
- [Both clusters of a group of two gave up a directory shard, and a name got a second home](recovery/K5-give-up-in-both.md)
- [`config abandon` was refused for ever, behind a sweep that another list blocked](recovery/abandon-behind-a-stuck-sweep.md)
- [`config abandon` wrote off a cluster that was handing over](recovery/abandon-out-of-sight.md)
- [A destroyed cluster could not be abandoned once its standby had given up a shard](recovery/abandon-refused-for-ever.md)
- [An abandoned keeper held the directory up for good](recovery/abandoned-directory-stuck.md)
- [An heir waited out the minute of a cluster that had been abandoned](recovery/abandoned-holder-is-outwaited.md)
- [An object on its way to kept older copies was `LOST` when a third cluster was abandoned](recovery/arrival-lost-beside-abandonment.md)
- [A record that an abandoned heir had asked for is `LOST`, though its sender has it](recovery/asked-for-by-an-abandoned-heir.md)
- [A standby with closed shards counted as sound](recovery/closed-standby-counts-as-sound.md)
- [The runbook gave up the last copies beside a dark standby](recovery/dark-standby-counts-as-sound.md)
- [A dry run misses the objects that a later `--keep-older` writes off](recovery/dry-run-misses-later-loss.md)
- [A dry run overlooked letters](recovery/dry-run-overlooks-letters.md)
- [A group has only 511 eras](recovery/eras-run-out.md)
- [A mark that 0.2.0 wrote too early was believed](recovery/false-finished-mark.md)
- [A gathering dropped one copy of an id that was held twice, in silence](recovery/gather-drops-second-copy.md)
- [A gathering beside a dark cluster stopped a group of three](recovery/gather-needs-both-others.md)
- [After disks were put back, a saved name passed for a new one](recovery/gather-says-not-found.md)
- [A gathered tombstone said `NOT_FOUND` of an object that was made later, and lost](recovery/gathered-tombstone-is-not-found.md)
- [An heir that gave up one damaged record wrote off what it had yet to take](recovery/give-up-at-sole-heir.md)
- [`config give-up` wrote off shards that had reopened](recovery/give-up-at-stale-host.md)
- [Giving up shards that could have come back](recovery/give-up-before-salvage.md)
- [After one damaged record was given up, a deleted id of its shard was `LOST`](recovery/give-up-doubts-forgotten-ids.md)
- [A retired cluster that returned after its heir's give-up revived old states](recovery/give-up-heir-revives.md)
- [`config give-up` wrote off shards of another cluster of the same name](recovery/give-up-hits-namesake.md)
- [A keeper of two that forgot outvoted the one that remembered](recovery/give-up-in-one-of-two.md)
- [Giving up one damaged record lost the objects that were moving into that cluster](recovery/give-up-loses-travellers.md)
- [After a give-up, a restart let the old owner outlast the wait](recovery/give-up-owner-outlives.md)
- [Giving up shards whose hosts still run relied on clocks](recovery/give-up-relies-on-clocks.md)
- [A standby's give-up of one record stopped a retired cluster's last saves](recovery/give-up-stops-last-saves.md)
- [An object on its way to a seat with older copies waited for a claim](recovery/given-up-move-needs-a-claim.md)
- [An heir that had not heard of a give-up took the emptied shard at its word](recovery/heir-unaware-of-give-up.md)
- [`--keep-older` also agreed to losses that had yet to happen](recovery/keep-older-covers-later-losses.md)
- [After `--keep-older`, an object that was on its way there was `LOST`](recovery/keep-older-loses-arrival.md)
- [After a put-back, every player who had travelled and come home was `LOST`](recovery/keep-older-loses-returners.md)
- [`--keep-older` served older states beside a standby that had every write](recovery/keep-older-passes-standby.md)
- [`--keep-older` kept no protected class where `--unchanged` could not be said](recovery/keep-older-refuses-itself.md)
- [After `--keep-older`, a name that the copies lacked repeated its epochs](recovery/keep-older-repeats-epoch.md)
- [Two commands denied keeping a class that was kept](recovery/keep-older-says-not-of.md)
- [`--keep-older` made deleted escrows `LOST`, though nothing of their class was kept](recovery/keep-older-turns-deleted-into-lost.md)
- [A kept minted object was `NOT_FOUND` in other clusters](recovery/kept-mint-is-not-found.md)
- [After `--keep-older` in a group of one, a saved name was `NOT_FOUND`](recovery/kept-name-is-not-found.md)
- [Copies that were kept as older stood in for other clusters](recovery/kept-standby-serves-older.md)
- [`--keep-older` made traders `LOST` though it had their copies](recovery/kept-trader-is-lost.md)
- [A rebuild counted on versions that it had learned with its disks in doubt](recovery/known-version-in-doubt.md)
- [When half of the disks were slow, healthy hosts were set aside](recovery/last-witnesses-set-aside.md)
- [A delete made after an abandonment turned into `LOST`](recovery/later-delete-turns-lost.md)
- [An acknowledged letter or update lost to an arrival that was passed over](recovery/letter-ties-with-arrival.md)
- [Look-ups called intact objects `LOST`, and an export dropped them and exited 0](recovery/lookup-says-lost.md)
- [A lost object was granted again at once, beside its owner](recovery/lost-early-at-older-loss.md)
- [Names whose directory entry was given up came back empty after an abandonment](recovery/lost-entry-then-abandon.md)
- [After an abandonment, a restore dropped another group's namesake](recovery/lost-mark-misjudges.md)
- [Giving up a seat's damaged mark made its deleted ids `LOST`](recovery/needless-lost.md)
- [After some write-offs even a new name is `LOST` (open)](recovery/new-name-is-lost.md)
- [A shard that was split over a rack was lost if the controller outlived the other two](recovery/no-gathering-without-a-rebuild.md)
- [After a rebuild, one class's missing shards held up every other class](recovery/old-abandonment-stalls-rebuild.md)
- [One record that another cluster had given up stalled a later rebuild](recovery/old-give-up-stalls-rebuild.md)
- [Long after a rebuild that lost nothing, one dark cluster stopped new names everywhere](recovery/old-rebuild-stops-new-names.md)
- [A standby that has given up some shards counts as sound](recovery/partly-lost-standby-counts-as-sound.md)
- [After a put-back, no new player could be made](recovery/put-back-loses-new-names.md)
- [A snapshot from before the cluster's last rebuild lost every object](recovery/put-back-past-a-rebuild.md)
- [A rebuild undid writes on a substitute that had been declared lost earlier](recovery/rebuild-after-lose-serves-older.md)
- [A witness that was off vouched for what it did not see](recovery/rebuild-believes-absent-witness.md)
- [A witness that was cut off vouched for what it did not see](recovery/rebuild-believes-cut-off-witness.md)
- [A retired cluster's rebuild needed `--keep-older` for no reason](recovery/rebuild-doubts-retired-cluster.md)
- [Survivors that lack nothing were refused where nobody could vouch for them](recovery/rebuild-doubts-sound-survivors.md)
- [A rebuild doubted survivors that went down about the end of a long cut](recovery/rebuild-doubts-witness-after-a-cut.md)
- [A rebuild lost objects that had just been granted](recovery/rebuild-drops-granted-object.md)
- [A survivor that had lost its last vouching dropped an acknowledged save](recovery/rebuild-drops-vouched-write.md)
- [A lone cluster's rebuild served older states after a class was relaxed](recovery/rebuild-forgets-class-change.md)
- [A rebuild forgot objects that had left for a cluster since retired](recovery/rebuild-forgets-move-to-retired.md)
- [A rebuild opened a shard that was known to have been put back](recovery/rebuild-forgets-receipt.md)
- [A rebuild served older states after a lost host changed its rack](recovery/rebuild-forgets-retag.md)
- [A second rebuild believed a disk that the first had declared lost](recovery/rebuild-from-lost-disk.md)
- [A rebuild within a retired cluster's minute granted objects beside their owner](recovery/rebuild-in-the-minute-two-owners.md)
- [A rebuild called a shard lost though the surviving rack had all its writes](recovery/rebuild-loses-shard-split-over-rack.md)
- [After a rebuild, nothing was granted until the lost racks were replaced](recovery/rebuild-needs-replacements.md)
- [A rebuild gave an acknowledged version's number to another](recovery/rebuild-reuses-version.md)
- [A rebuild completed a move that the lost hosts had dropped, and two owners saved](recovery/rebuild-revives-dropped-move.md)
- [A rebuild made writes and deletes that a grant had shown as not made](recovery/rebuild-revives-dropped-write.md)
- [After a rebuild and a give-up, an object came back as it was before its last move](recovery/rebuild-serves-carried-state.md)
- [A rebuild never ended while another joined cluster was dead](recovery/rebuild-waits-for-dead-cluster.md)
- [A cluster that could not place a class held up a rebuilt one](recovery/rebuild-waits-for-small-cluster.md)
- [Survivors that were cut off were believed where no other cluster could speak](recovery/rebuild-without-witness.md)
- [In a cluster that was once rebuilt, a refused claim took a deleted name out of service everywhere](recovery/rebuilt-cluster-traps-objects.md)
- [A spare cluster that was rebuilt before it had a configuration refused its replacements](recovery/rebuilt-spare-refuses-replacements.md)
- [A rebuild dropped an early term, and served the state from before it](recovery/recover-forgets-early-term.md)
- [A rebuilt standby forgot its seal, and confirmed a write that the heir never read](recovery/recover-forgets-seal.md)
- [A rebuild from a former voter's old log reopened a newer class empty](recovery/recover-from-former-voter.md)
- [After a rebuild, a class that the survivor never heard of opened empty](recovery/recover-opens-class-empty.md)
- [A rebuild served states older than acknowledged writes](recovery/recover-serves-older.md)
- [A rack that was down when the others were destroyed served what it had then](recovery/recover-stale-survivor.md)
- [A rebuilt directory keeper forgot its votes, and a name was created twice](recovery/recover-two-first-homes.md)
- [After a rebuild from a rack that had been away, one object had two owners](recovery/recover-two-owners.md)
- [A survivor that was being refilled lost a shard whose every save it had](recovery/refilling-survivor-loses-shard.md)
- [After `--resume-without`, shards still waited for the absent host](recovery/resumed-cluster-grants-nothing.md)
- [`--keep-older` undoes writes that a retired standby has](recovery/retired-standby-counts-as-older.md)
- [A ruined pin closed its shard until it was given up](recovery/ruined-pin-needs-give-up.md)
- [Two unconfirmed candidates gave way to each other](recovery/seats-point-at-each-other.md)
- [Records that were sent to an heir were written off with it](recovery/sent-to-an-abandoned-heir.md)
- [Three gaps in the states that are set aside](recovery/set-aside-beside-old-hosts.md)
- [A rebuilt cluster took a silent seat for empty, and objects got two owners](recovery/silent-seat-is-taken-for-empty.md)
- [A look said `NOT_FOUND` of an object that moved meanwhile](recovery/stale-blank-is-not-found.md)
- [The list of stranded names was empty, and exited 0, once a lone cluster had been rebuilt](recovery/stranded-list-empty-after-rebuild.md)
- [A rebuild and a give-up together lost the objects that were moving into that cluster](recovery/travellers-lost-after-a-rebuild.md)
- [Two give-ups on one list never ended](recovery/two-give-ups-never-end.md)
- [An unconfirmed record was let in on a guess](recovery/unconfirmed-is-let-in.md)
- [A list showed one record through its holder, and another through its standbys](recovery/uncopied-arrival-is-lost.md)
- [Replacing an unfinished restore dropped a namesake, or was always refused](recovery/unread-marks-misjudge.md)
- [The runbook gave up the last copies beside a standby whose shards were lost](recovery/wiped-standby-counts-as-sound.md)

## Rollbacks

- [A new host joined another group's cluster, and granted a saved player empty](rollbacks/K10-blank-host-joins-foreign-group.md)
- [A shard whose disks were all put back grants an older state](rollbacks/K6-rolled-back-disks.md)
- [A cluster whose disks were put back acted on an older configuration](rollbacks/K7-restored-disk-reverts.md)
- [Hosts that were declared lost ran on as a second cluster](rollbacks/K9-second-cluster.md)
- [A group that was put back lost every protected object](rollbacks/all-put-back-loses-protected.md)
- [With both of two clusters put back, saved names were `NOT_FOUND`](rollbacks/all-put-back-says-not-found.md)
- [A blank host told a joined cluster's owners `NOT_JOINED`](rollbacks/blank-host-says-not-joined.md)
- [A folder that was copied back under an earlier clock went unnoticed](rollbacks/clock-back-hides-copy.md)
- [A wall clock that is set back misleads the check for copied folders](rollbacks/clock-back-looks-copied.md)
- [A clone and its original both saved a class with one replica](rollbacks/clone-beside-lone-replica.md)
- [A copy of a one-host cluster was a second cluster](rollbacks/cloned-sole-voter.md)
- [A copy of a one-host cluster called a live session expired](rollbacks/copy-ends-sessions.md)
- [A copy of a one-host cluster revived a retired cluster](rollbacks/copy-gives-standing.md)
- [In an even group, a copy serves beside its original](rollbacks/copy-in-even-group.md)
- [A copy of a one-host cluster voted](rollbacks/copy-votes.md)
- [An upgraded host said falsely that its disk had been put back](rollbacks/deleted-folder-accuses-upgrade.md)
- [A gathering served the older states of one disk that was put back](rollbacks/gather-believes-rollback.md)
- [After a power cut, a majority of the voters did not reopen](rollbacks/majority-is-not-enough.md)
- [One moved folder stopped its cluster once that host led](rollbacks/moved-folder-stops-cluster.md)
- [A retired cluster that still ran kept its namesake closed after a power cut](rollbacks/namesake-silences-witnesses.md)
- [Without birth times, a copied folder passed for the original](rollbacks/no-birth-times.md)
- [Restoring one player made him LOST](rollbacks/player-put-back-is-lost.md)
- [After a power cut, clusters of one host wait 22 s](rollbacks/power-cut-holds-sole-voters.md)
- [A group that was put back used an era again](rollbacks/put-back-reuses-era.md)
- [A cluster that was put back dealt out minted ids again](rollbacks/put-back-reuses-sessions.md)
- [Clusters that were put back could not be served if another was gone](rollbacks/put-back-waits-for-the-dead.md)
- [Quick reboots of two one-host clusters stopped the third](rollbacks/reboots-stop-third-cluster.md)
- [A rebuild believed `--unchanged` from a survivor that knew better](rollbacks/rebuild-believes-put-back-survivor.md)
- [After an allowed rollback, a host said that objects did not exist](rollbacks/rollback-reads-folded-configuration.md)
- [A put-back cluster was believed while its witness was away, and afterwards](rollbacks/rolled-back-disks.md)
- ["Safe to switch off" was said before it was on any disk](rollbacks/safe-then-power-cut.md)
- [A sole voter with a damaged checkpoint was sent from `recover` to `init` and back](rollbacks/sole-voter-damaged-checkpoint.md)
- [One lost block of a sole voter's log went unnoticed, and two game servers owned one object](rollbacks/sole-voter-log-block-two-owners.md)
- [With two hosts, a disk that was put back put the controller back](rollbacks/sole-voter-put-back.md)
- [After `--keep-older`, an object saved over a tombstone was `NOT_FOUND`](rollbacks/tombstone-put-back-says-not-found.md)
- [A one-host cluster and its copy both served after an election next door](rollbacks/twins-never-stop.md)
- [Two clusters of three that were put back lost their protected objects](rollbacks/two-put-back-lose-protected.md)
- [Three kinds of copy still vote](rollbacks/unmarked-copy-votes.md)
- [A cluster that had voted confirmed a copy's disk](rollbacks/voter-confirms-copy.md)
- [A cluster that waited for `--current` was made an heir, and counted as a standby](rollbacks/waiting-cluster-counts-as-live.md)
- [Adding a cluster that waited for `--current` stopped the one that served](rollbacks/waiting-cluster-is-added.md)

## Security

- [A caller with no certificate could hold every connection of a port](security/K35-strangers-fill-a-port.md)
- [One host's certificate could pose as any host](security/K36-host-poses-as-another.md)
- [A crowd from many addresses finished no handshake](security/crowd-finishes-no-handshake.md)
- [A caller whose authority had expired was still let in](security/expired-authority-still-trusted.md)
- [Strangers could fill a host's handshake threads](security/handshakes-are-unlimited.md)
- [What the defaults leave open (open)](security/holes-under-the-defaults.md)
- [Another group acknowledged a post over HTTP](security/http-post-enters-other-group.md)
- [Replacing the authority let revoked certificates back in](security/new-authority-forgets-revocations.md)
- [Renewing a limited certificate with another right evicted its game server](security/new-rights-evict.md)
- [A certificate with a new right could activate, but not renew](security/new-rights-still-evict.md)
- [A newline in an id started a line of output](security/newline-in-id-starts-line.md)
- [One certificate could lock all others out of a cluster](security/one-name-takes-all-sessions.md)
- [An operator's edits left no line in the log](security/operator-edits-unlogged.md)
- [The chart gave each host every other host's key](security/pods-share-their-keys.md)
- [`certs reissue` shut out a cluster that had not joined yet](security/reissue-shuts-out-spare.md)
- [A leaked key kept its role after its authority was removed](security/removed-authority-survives.md)
- [A renewal by cert-manager let a revoked key in again](security/renewal-forgets-revocations.md)
- [The renewal of an intermediate authority split the cluster](security/renewed-authority-splits-cluster.md)
- [A client went on using a host that had been revoked](security/revoked-host-stays-connected.md)
- [A line break in a rule started a line of the host's log](security/rule-forges-log-line.md)
- [The log of slow calls kept the ids of erased players](security/slow-calls-log-ids.md)
- [Without TLS, a caller that knew only addresses believed whoever answered there](security/stranger-believed-at-first.md)
- [Replaced unbound certificates still passed for hosts](security/unbound-certificates-outlast-reissue.md)
- [A host took up a certificate that did not name it](security/unfit-certificate-is-taken-up.md)
- [Clients reported a forbidden role as `UNAVAILABLE`](security/wrong-role-says-unavailable.md)

## Standbys

- [A dark cluster's unused reservations became objects](standbys/K13-reservations-become-objects.md)
- [A stranded object was `UNAVAILABLE`](standbys/K34-unavailable-for-stranded.md)
- [A repeat counted a record that had reached two racks, and its sender dropped the only full copy](standbys/arrival-counted-short.md)
- [Saves that waited for a dark standby held up the Java client's other saves](standbys/dark-standby-blocks-local-saves.md)
- [After a long cut, objects that were moving took no looks, posts or letters](standbys/half-moved-stays-unreachable.md)
- [A cluster that died while its class was being protected was believed on its return](standbys/half-protected-returns-stale.md)
- [A handover came before its listener, and the game never heard](standbys/handover-before-listener.md)
- [A retirement stranded the directory without asking for `--strand`](standbys/keeper-seat-strands-unasked.md)
- [A minted object that had been in more than 32 seats could never be activated again](standbys/long-trail.md)
- [A standby got the changes that it had missed at 22 a second](standbys/missed-copies-crawl.md)
- [A pointer that outdated its own object](standbys/pointer-outdates-its-object.md)
- [A class was called protected while the directory was in one cluster](standbys/protected-before-directory.md)
- [An object that was held while its class was protected had two owners](standbys/protected-while-held.md)
- [A class was called protected while a standby had shards with every replica down](standbys/protected-with-dead-shards.md)
- [A class was called protected while its holder had the only copies](standbys/protected-with-one-copy.md)
- [A class was called protected though a standby could hold no copy](standbys/protected-without-a-standby.md)
- [Protecting a class, or adding a cluster, stopped a healthy cluster's saves](standbys/protecting-stops-saves.md)
- [With a replica missing, a claim that replaced its own creation was refused](standbys/replaced-creation-refused.md)
- [An id that was reserved before 0.3.1 could become an empty object](standbys/reservation-becomes-object.md)
- [A free object was sent to a cluster that had long been dark](standbys/sent-to-the-dead.md)
- [A new class got a standby that could not save it](standbys/standby-cannot-save.md)
- [A standby that missed a write kept the older copy for good](standbys/standby-misses-a-write.md)
- [A standby stayed stale if the primary stopped before its copy had failed](standbys/standby-stays-stale.md)
- [`object list --stranded` exited 0 with a short list](standbys/stranded-list-silently-short.md)
- [`--resume-without` covered a folder that had been copied back](standbys/word-covers-old-copy.md)

## Storage

- [One flipped bit in an old frame lost a whole shard of one replica](storage/K12-one-bit-loses-shard.md)
- [A last write that was damaged past parity on every member was silently undone](storage/K2-last-write-past-parity.md)
- [One unreadable page stopped a host at every start](storage/K29-failed-read.md)
- [A power cut that garbled a shared sector destroyed an acknowledged write on every replica](storage/K3-shared-sector.md)
- [After a failed sync, pages that never reached the disk counted as a replica](storage/K4-failed-sync.md)
- [A log passes a quota that was lowered to its size, and a small one that 0.3.0 filled stays full](storage/compaction-passes-quota.md)
- [A filling store said that it was full while it compacted](storage/compaction-says-full.md)
- [After the runbook for a damaged head, its shard could never be swept or listed again](storage/damaged-head-blocks-handover.md)
- [One flipped bit on one of three disks kept a shard closed after a power cut](storage/damaged-tail-blocks-shard.md)
- [A disk with no inodes left stopped a host, at every start](storage/disk-out-of-inodes.md)
- [When all disks stopped together, one host was blamed](storage/disks-stop-together.md)
- [A failover read the state of every object that was being released](storage/failover-reads-every-state.md)
- [A disk that was full for a few seconds never took a replica again](storage/freed-disk-stays-full.md)
- [A host that filled up with its own records never compacted again](storage/full-disk-never-compacts.md)
- [A page that a power cut garbled before the first mark was taken for damage](storage/garbled-page-before-first-mark.md)
- [Half-dealt logs passed for whole, and saved objects were not found](storage/half-dealt-logs-pass-for-whole.md)
- [In a quiet cluster, a primary whose disk hung was kept](storage/hung-disk-stops-shards.md)
- [A last write that was zeroed whole, with both its marks, was undone](storage/last-write-gone-without-trace.md)
- [With states of 4 MiB the log passed its documented size](storage/log-passes-its-bound.md)
- [Past 256 damaged records in one give-up, the further shards were doubted whole](storage/many-ruins-doubt-whole-shards.md)
- [A mended pin hid from a backup that entries had gone](storage/mended-pin-hides-removal.md)
- [One bad sector at the start of the newest segment silently undid that whole segment](storage/newest-segment-header-rolls-back.md)
- [One record that was damaged on every replica came to close its whole shard](storage/one-damaged-record-closes-shard.md)
- [Giving up one damaged record wrote off its shard's other protected objects](storage/one-record-writes-off-its-shard.md)
- [A host with few busy replicas could not restart in its own heap](storage/replay-outgrows-heap.md)
- [Several loops passed the heap's limit, and waited for ever for the disk's last room](storage/rivals-for-the-last-room.md)
- [One record that was damaged at a standby held up a dark cluster's handover](storage/ruin-holds-up-handover.md)
- [One frame that was ruined on every replica lost its shard](storage/ruined-frame-loses-shard.md)
- [A record that had lost its key on every replica closed its shard](storage/ruined-head-closes-shard.md)
- [A ruined record under a lodged grant closed its whole shard](storage/ruined-lodged-grant.md)
- [A ruined mark of a shard's own closed the whole shard](storage/ruined-mark-closes-shard.md)
- [One ruined record on a substitute's rack-mate made a rebuilt shard lost](storage/ruined-rackmate-loses-shard.md)
- [One bad sector over an older segment's header cost all its replicas](storage/segment-header-loses-replicas.md)
- [A cluster did not reopen after a simulated power cut](storage/shared-flush-unpromised.md)
- [Compaction on a tight disk filled a loop](storage/tight-disk-fills-a-loop.md)
- [Unmapping a file closed its channel, and the second time made zeros of it](storage/unmapping-closes-a-file.md)
- [A ruined key that replay met first lost its whole shard](storage/unnoticed-ruin-loses-shard.md)

## Tests

- [No test caught the planted bug `rebuilt-holders-blank-is-believed`](tests/planted-blank-is-missed.md)
- [Sixteen planted bugs were no longer caught](tests/planted-bugs-are-missed.md)

## Upgrades

- [A removed host of 0.4.1 turned confirmed saves into empty states](upgrades/lost-old-host-empties-saves.md)
- [A removed host of 0.4.1 refused valid updates as `INVALID`](upgrades/lost-old-host-refuses-updates.md)
- [Hosts of 0.2.0 saved where a rule in a newer form forbade it](upgrades/new-rule-while-mixed.md)
- [The `backup` and `export` of 0.3.0 exited 0 with objects missing, against upgraded hosts](upgrades/old-commands-short-on-new-hosts.md)
- [A cluster of 0.4.0 went on standing by with older copies](upgrades/old-host-keeps-standing-by.md)
- [A removed host of 0.4.1 gave looks that lacked their due times](upgrades/old-host-looks.md)
- [A change that was asked at an old host reopened a closed class](upgrades/old-host-reopens-closed-class.md)
- [On 0.4.0's hosts, a restore advised options that did nothing](upgrades/old-hosts-bury-namesake.md)
- [An upgrade from 0.2.0 stopped saves for as long as the old leader stayed](upgrades/old-leader-keeps-offenders.md)
- [One search that failed kept later gaps' deletions out of the feed](upgrades/old-note-blocks-deletions.md)
- [Hosts of an older release were believed without evidence](upgrades/old-release-believed.md)
- [Until a host is upgraded, it has the bugs of 0.3.0](upgrades/older-hosts-keep-their-bugs.md)
- [An HTTP session that is older than a class's protection loses all its objects when cut off](upgrades/older-http-session-evicted.md)
- [A cluster that was put back to an older release took the group with it](upgrades/put-back-lowers-release.md)
- [An id reserved before the upgrade could become an object](upgrades/reservation-while-mixed.md)
- [The only upgraded cluster never hears that it is safe to switch off](upgrades/retire-wait-while-mixed.md)
- [While a host is older, a leader that alone is cut off makes objects `STRANDED`](upgrades/stranded-while-mixed.md)
- [Clients sent transfers to hosts that did not know them](upgrades/transfers-sent-to-older-hosts.md)
- [A quota that 0.3.0 overran stays full after everything is deleted](upgrades/upgraded-full-disk-stays-full.md)
- [A withdrawal was granted while the releases were mixed](upgrades/withdraw-while-mixed.md)
