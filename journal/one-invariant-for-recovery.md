# One invariant for recovery, with two lines of defence

**The problem.** Every round of testing found a new way to two owners after a rebuild, and each was patched with one more inference about where an object could not be. On real hosts of 0.5.0, model testers found three more, and one that served an older state unasked. All four were one mistake: a silent seat was taken to be empty because of a version number.

## The invariant

> A record that may have been outrun is served only once, within one era, **every other seat** has shown that it has nothing later and nothing alive, or is **fenced**: unable to serve its own record before it has heard this one.

A record may have been outrun if its holder was rebuilt, if it is unconfirmed, or if it was stranded while any cluster was rebuilt.

**The first line keeps the latest state.** Every seat must answer, whenever it joined (`Verification`). One is excused only on evidence that is put back together with the records: a mark in the shard's own log that the seat's end had settled (`WholeLogs`). A log that has the mark and no gap has every departure for that seat. The mark is void after a put-back, after two overlapping rebuilds, and in a shard that reopened with gaps.

**The second line keeps one owner.** Even an excused seat must be fenced (`Fences`), and its heir must have answered `STRANDED` under the rebuild's version. When it returns, each record needs a verdict, and gives way to any live object. This reads only the configuration, so it holds when the first line is wrong. It cannot stop a cut-off cluster's owner before `isolation-limit`.

## The inferences

| Inference | Verdict |
|---|---|
| A seat that ended before `known_version` cannot have the object | Wrong both ways. A controller may be newer than its shards, and one less than its version made a whole region wait. Gone |
| `partial_tables` says when that is wrong | It was recorded before any disk was chosen. Every table is now listed, for older heirs alone |
| A seat that joined after the rebuild cannot have it | Wrong: the seat in between may lose its pointer. Gone |
| `known_version`, for missed losses, standing and skipped versions | Wrong after a cold start, as a waiting cluster goes on learning. [Mended](bugs/recovery/known-version-in-doubt.md) |
| The order of retirements ranks two unconfirmed records | [Wrong in three ways](bugs/recovery/letter-ties-with-arrival.md). Gone: [such a record waits for the word](bugs/recovery/unconfirmed-is-let-in.md) |
| A kept record is raised above any arrival that was passed over | Not refuted. Stays |

## Options

The states are a model's measurements of 6a788332, with an explicit-state model of one name.

| Option | Outcome |
|---|---|
| Mend `known_version` and `partial_tables`, as the testers suggested | Two objects in the model, and on real hosts with a later seat |
| Never excuse a seat | Safe, but one stranded cluster closes a healthy region's `survive: rack` objects after any rebuild, until it is abandoned |
| The first line alone | Clean in the model, but it is one more inference |
| The second line alone | Older states, and never two objects |
| **Both** | Clean in 103 million states, and on 600,000 longer random paths |
| Both, with the era's generation for all that is kept | Clean in the model, and would delete the raise. Not built: the checker and the archive take a new era for a loss |

## What a review added to the prototype

- **A gate.** An older heir minds no fence, so nothing is excused until every joined cluster runs 0.5.1 (`Rebuild.fenced_from`). A stranded cluster's own release does not count, or it would keep the gate shut.
- **Rebuilds that an older release judged.** Its heirs ignored any silent seat that had ended or joined late, with standbys or without. So every such list that was superseded before `fenced_from` is fenced too.
- **A survey is no snapshot.** The live object may have a lower generation than the returning record, and move between two answers. A candidate that may have been passed over therefore needs two equal surveys.
- **A deleted minted id.** The prototype let a returning record past a tombstone of a lower generation.

## A record that gives way

It may have acknowledged writes, so its state is kept, `rebuild_record_set_aside` is counted, and the host logs its id.

| Where to keep it | Outcome |
|---|---|
| Leave the retired cluster's list unfinished | The seat must still answer surveys, and the cluster could never be switched off |
| A new object under a derived id | Exports come free, but erasing the id would miss it, and its due time and letters would run twice |
| A file on the primary, or a new kind of key | The first has one copy. Older hosts cannot read the second, and each sweep would need to know it |
| **As the body of the pointer that takes its place** | Kept. Nothing ever arrives at an ended seat, so the pointer lasts, and handovers and standbys carry it as they are. `history erase` already waits for any record with a body |

The object's trail does not lead there, so that record asks the directory once a minute whether the id was erased. A backup does not have it, and a restore of a minted id drops it.

An id that an older release already holds twice is found by `tenure object rivals`. Nothing merges the two: both may have owners, and a joined seat's pointer could be replaced by the next arrival.

## Costs

- Beside a stranded cluster, a class waits after a put-back, after a rebuild under an older release, and after two overlapping rebuilds. So does a shard that was gathered with gaps. `status` names the cluster, and the ways out are its return or its abandonment.
- A fenced list is handed over with two surveys for each record, and waits for any joined cluster that is dark. It waits for another stranded one only if a rebuild came between their retirements, or either has had one, and then only if that ended later. The prototype always went by that order, and so two that were retired together each waited for the other, as a model tester found. That refinement is from reasoning, and is not in the model.
- While one is unfinished, no deleted minted id of its class is forgotten.
- One small write for each shard when a seat ends. Nothing on the request path.
