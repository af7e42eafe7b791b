# Trying the fixes for lost data on real hosts

A tester, a model, wrote these parts of [the audit](../audit/README.md) from the design and the docs, before the fixes existed. Each ran first on 0.4.1, with `--release`, to show that it catches its bug.
Every run had four cores, sometimes shared with other labs.

## What the parts catch

| Part | On 0.4.1 | With the fix |
|---|---|---|
| `returning-holder` | Two owners for 5 of the 11 objects that the sender kept | Kept |
| `returning-abandoned` | Two owners for 10 of 12 | Kept, after the first find below |
| `rolled-back` | Older states after each put-back. The second repeated the first one's epochs | Kept |
| `cloned` | Both copies granted the original's object | Kept |
| `upheaval` | Two clusters put back and one ruined: 26 answers were older or `NOT_FOUND` before any operator's word. One put back and one destroyed: 4 protected objects were `LOST`, though the snapshot had them | Kept |
| `erasures` | 2 of 6 killed commands left an empty object. 6 erasures that succeeded behind a cut came back | Kept |
| `wrong-clocks` | 90 of 329 pairs of changes were out of order, and a post was `INVALID` | Kept |
| `late-claims` | 32 of 48 late copies were granted with nobody told | Kept, after the second find |

## What the fixes had missed

Each of the first three repeated, and passed with its trigger left out.

| Find | Seen | Control |
|---|---|---|
| [A deleted minted object came back](bugs/recovery/uncopied-arrival-is-lost.md) with a returning holder, once its tombstone was forgotten | 7 objects, and then 4. The first run of these steps had shown none | The holder returns before the forgetting |
| A late copy of an undated erasure, at a new primary, erased the name's next object | 16 of 16, twice | The copy has a `position` |
| After `--keep-older`, a minted object was granted in the kept cluster and `NOT_FOUND` in the others, as its first home had forgotten it. The part is `forgotten-mints` | 9 of 9, and twice by chance | The put-back comes before the forgetting |
| A doubted grant goes untold if the leader dies before the next renewal. It is now among the limits | 50 of 50, once | With no death, 350 of 350 were told |

Two of these are one lesson: a minted id is forgotten after 30 to 60 s, and short stories end before that. A real snapshot is always older. The second came from asking what one fix, which serves a late claim and only doubts it, does to another, which made a claim destructive.

## Staging the two owners

The simulator drops one kind of message, which no real network does. Real means had to stand in for three such faults.

| Needed | Means | What failed first |
|---|---|---|
| An arrival that no standby has | Claims 30 ms apart over a trip of 200 ms, and then a cut of all that the receiver sends. Answers still arrive, so about a third of the moves are caught | |
| A survivor that is back, but has not caught up | `repair pause` | |
| A handover that stays open | The heir loses a host, so it cannot save. A standby is cut from it while the receiver returns | With three clusters the heir is also the sender's only standby, so nothing was granted. With the host lost before the rebuild, that chose another heir, and 0.4.1 passed |

## Wrong guesses

- The first script for the third find used looks, and passed: a look finds the object where a claim does not. A second guessed that a retirement was needed, since both chance sightings had one.
- A moment seemed open to clocks that were wrong earlier, or only while the archiver stood still. Each such moment was refused. So was a calm one within 120 s of clocks that differed by that much.
- The feed's first judge compared versions, and took each deletion's 0 for disorder.

## Also tried, with nothing wrong

- **Disasters,** one run each of about 200 objects with random pasts: a put-back beside a cluster that goes dark under load and returns; of a class that was protected since; and of an heir, whose retired cluster was off. Exports and backups that succeeded meanwhile agreed with the grants, but for the third find.
- **A cluster that waits for word of its disks** stayed closed through rolling restarts, elections, a wiped host, wiped marks, `--gather` and `--resume-without`.
- **Snapshots from 0.4.1,** and from the middle of an upgrade, were noticed. Upgrades in one boot needed no operator.
- **Witnesses** that were put back too, had just rebooted, ran 0.4.1 or were formed anew opened no cluster that was put back.
- **The feed under load,** with clocks stepped every 3 s, archivers paused, every host restarted, and a cluster retired and added again: about 6,700 pairs were in order. With those restarts as an upgrade from 0.4.1, 12 were not, in a class whose tail had told of open gaps. Why it did was not traced.
- **Beside clusters of 0.4.1,** `--keep-older` left the protected class closed, and gave every write once they were upgraded.
- **Letters.** 232 letters and 103 repeated posts among protected objects were each in one inbox, after a cluster was put back under load.
- **Both copies of a shard,** put back on two hosts that do not vote, left it closed. So did putting back each host in turn while repair was paused.

## Seen once, and against no promise

- `--keep-older` served three `survive: rack` objects that had been erased after the snapshot, though the directory had their marks.
- A rebuild believed a false `--unchanged`, from a survivor that was put back in the same boot and so could have known.
- A copy that can reach its original is told that "a `cluster recover` reached it and did not finish", which is not so. It serves nothing.

## Not tried

Certificates and groups' ids, excluded hosts, a losing vote, S3, power cuts during an erasure or a compaction, and faults beneath TCP.
