# Reading a superseded list: its holder alone, or all its standbys

## The problem

The first design had an heir read a majority of each earlier list, and had every read leave a
durable seal on that one name at each member. Writing out the bulk sweep showed two costs. Each
name, even one that a member never had, would leave a seal record there. And a sweep cannot finish a
list by sealing names, since it cannot know the names that are yet to come.

## Options

| Option | For | Against |
|---|---|---|
| Majority reads, a seal for each name | Had passed a model | A record for each name read; a second mechanism to close a list for the sweep |
| One seal for each shard, set as soon as a standby learns of the retirement | Simplest | Owners in a cluster that is retired while healthy could no longer save before they release |
| **The holder commits first; read it alone, or else all standbys, sealing a whole shard** | No record for each name; the sweep uses the same seal; a planned retirement needs no standby | A `cluster` write waits for the home commit and then the standby, not both at once |

Only the last was built. The others were ruled out on paper.

## Why it is right

A change reaches a standby only after the holder has committed it, so the holder has everything. A
change is shown only once one standby has it, so all standbys together have everything shown. The
quorums are no longer majorities, but each read still meets each write.

Committing at home first costs about a millisecond beside a round trip of 17 ms or more. It also
means that a sequence number never stands for two records, which a parallel commit allows when the
home commit fails and the copy does not.

## Wrong guesses on the way

- *A standby that checks the seal before it saves is safe.* A seal can be under way, commit first,
  and be followed by a sweep that misses the copy. The standby checks again after its commit.
- *It is enough to note the first list that read a record.* If that heir passes the record on and
  the next is abandoned, the first holder's stale copy looks untouched. The record keeps every
  reader, and is distrusted if any reader was not itself consulted.
- *A new primary has at least the old one's configuration.* It may not. A shard that answers an heir
  first commits the version below which no later primary may act.

## Simpler rules that earlier models had already broken

| Rule | What broke | Test |
|---|---|---|
| Records name clusters, not seats | A cluster added again creates its old objects empty | `HandoverTest` |
| Keep only the previous list | Two quick changes lose records | `HandoverTest` |
| The heir starts once the change is settled | Old owners are still acting | `HandoverTest` |
| Abandoned names just start again | The object had moved out, and is live twice | `HandoverTest` |
| A move installs only while its request is open | The move is stranded | `MoveTest` |
