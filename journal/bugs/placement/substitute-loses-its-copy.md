# One bad sector on a substitute let a rebuild serve older states

**Found by** reading, beside [a substitute's lost first write](substitute-loses-first-write.md), and then shown on real hosts.

**How it showed.** A lone cluster had racks r1, r2, r3 and r3. The voter in r3 was killed, and 32 objects were saved on its rack-mate. The other two racks were then destroyed, and the first sector of the rack-mate's oldest segment overwritten.
The rebuild was told `--switched-off` and `--unchanged`, both true. It served 16 objects as they were before the save, and `cluster recover` said that nothing was needed. The other 16 were in the rack-mate's own shards, and were refused.

**Cause.** Only voters keep the controller's log, so the substitute's replicas were the only trace of its terms. Replay dropped them, and it then looked like a host that had never stood in.
A rebuild already counted a survivor with an empty folder as lost, but this one still had its identity.

A first try in the simulator showed nothing. The voter had been off for 20 s, and the shards were refused even after `--keep-older`, most likely as the substitute had become a voter. With 3 s, four of six objects were older.

**Fix.** A store that may have lost a replica has that noted in the host's identity before it writes again, since a compaction erases the evidence. Once the host is back on the roster, the note takes that entry of the controller's log.
A log that reaches the entry has every term that the lost replicas were in, and the usual check of terms holds. A rebuild from a shorter log counts the host among those that could have saved alone, so the class may be older.

Replay must also notice a replica of which nothing is left: one that a roll call names after a gap, a gap that no roll call covers, and a missing first segment. The last was not counted as damage, so no compaction followed, and the first fix noted the loss anew at every start.

| Not taken | Why |
|---|---|
| Ask only the running process | One more restart forgets the loss |
| Give the folder a new identity | The host would lose its vote for a fault in another file |
| Doubt after any damage | Most damage costs no replica, and the way out is `--keep-older` |
| Note which shards were lost | With a whole segment gone, replay cannot know |

**A deleted log.** With `log-*` and `mark-*` deleted and the identity kept, replay found nothing to doubt, and real hosts again served 16 of 32 objects older.
So within a second of its first mark a store makes an empty file. Beside that file, having no mark is damage. Doubting every host that has an identity and no log would need no file,
but a spare that never held a replica would then put a sound rebuild in doubt.

## Losses that leave no mark in the log

Two ways were left. The substitute's whole folder was put back to before it stood in: 32 of 32 objects were served older on real hosts. Or release 0.3.1 found the damage, and compacted it away with no note.

| Who could have been told of the term | |
|---|---|
| The rack-mate | No: it was off, which is why it had a substitute. One that is only slow follows the controller's log |
| Another survivor | A voter or a running host has the log, and the usual check of terms holds. A rack of two has no other |
| Another cluster | It hears within about 0.1 s, and the rebuild asks it. That held already, and now has a test |
| The file system | Yes, if files were copied. The first verdict, that the disk is "that of a host which never stood in", overlooked that no program chooses a file's time of birth |
| The release | A folder can show that only 0.4.0 has run on it |

**Fix.** One number covers both. The identity has the time of the last copy that it has allowed for, and the disk says when it was last copied: the times of `files/CANARY`, or the birth of any file that is younger than its last write.
If the disk's is later, the host notes a loss as above. The number is stored only once the cluster's floor is 0.4.0, so until then every start notes one, even after a rollback and a second upgrade.

The first version doubted too much. `OlderReleasesTest` upgrades four hosts with one voter dead, and every survivor was then forgetful. While most voters have their own logs no term is forgotten, so the note is now ignored then.

| Not taken | Why |
|---|---|
| Inode numbers | ext4 gives the same ones out again after a delete |
| The time of the last change to an inode | It would catch a copy over the old files too. But `chown` moves it, and some container platforms do that at each start |
| Tell another cluster before the first save | A round trip between regions in every failover, and no help to a lone cluster |
| Doubt every rebuild with two survivors in a rack | That is nearly every rebuild, and its only way out is `--keep-older` |

**A second tester,** a model too, put the folder back in six ways on real hosts. After four, all 32 objects were served older.

| Way | Why it passed | Fix |
|---|---|---|
| `cp -r` of `files/`, or `cp` of its contents | `FORMAT` lies outside, and no times were kept | The canary lies among the files |
| `cp` of the log and marks alone; `cp -a` over the folder | No birth shows it | Such a copy removes no later name. So an empty file is named for the log's end (`HighWater`): within a second of a new replica, and every 10 s of writes. A shorter log counts as a loss |

**What no host can know.** Take a snapshot of the substitute's device at the moment that the rack-mate stops. In one run all power fails at that moment, and two racks never return.
In the other the substitute stands in and saves, two racks are lost, and its device is rolled back to the snapshot. Every surviving byte, the file system's included, is the same in both runs, and a lone cluster has no other party.
The first run must serve these states and the second must not. So both are refused until the operator says `--unchanged`, whose question now includes it.

**Cost.** One small write after such damage. If the damage is found only at a disaster, and the host has a surviving rack-mate, every class that it could hold is doubted, even if nobody was away.
A sole survivor is exempt. The same holds for a faithful copy of a survivor's folder, and for a disaster before the upgrade to 0.4.0 has ended: `--keep-older` then opens copies that lack nothing.

**Tests.** `ForgetfulSubstituteTest` and `LostReplicasTest`.
On real hosts, once each, all 32 objects were refused after a bad first sector, a long bad stretch or ruined states, and all were served with no damage.
