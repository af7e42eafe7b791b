# Replacing a shard's member

## The problem

A write is acknowledged only when all of its replicas have it, so one dead member stops a shard until it
is replaced. A lost rack does that to thousands of shards at once, and writes must resume in a second or
two. Disks also come back empty or as an older snapshot, which from outside looks like any restart.

## Options

None of the losers was built; the counts follow from the design.

| Option | Cost |
|---|---|
| A Raft group per shard | Acknowledges on two copies of three, which breaks the first promise. A host in a four-host cluster has 2,304 replicas, each with timers and elections |
| Write to all; copy first, then let the substitute count | Writes wait for the copying: minutes after a rack is lost |
| Write to all; the controller issues terms, and a substitute counts at once | Three controller commits (place, issue, open) and one sync, for all shards together |

The third is built. Three details came out simpler than expected:

- **A term's number is the controller position that issued it.** Positions never repeat, across
  recoveries too, so there is no counter to skip forward.
- **Sealing is not written to disk.** Members are processes, and a restarted one answers for no earlier
  term. A recovery seals everything by its position alone.
- **The receiver of batches keeps no state for the link.** Each run says where it belongs, and is taken,
  early or sealed. Loss, repeats and reordering need nothing more.

## Simpler rules, planted to see the tests fail

Each was patched into a scratch copy of the code and run against `io.tenure.sim.shard`.

| Planted rule | What goes wrong | Caught by |
|---|---|---|
| A restarted replica resumes its term | A deposed primary commits | `aRestartedReplicaDoesNotResumeItsTerm` |
| One restarted disk may reopen a shard | A rolled-back one loses writes | `theLaterOfTwoDisksWinsOverOneThatWasRolledBack`, and 22 of 100 random seeds |
| A wiped disk counts as an answer with a log | The shard reopens empty | `twoWipedDisksWaitForTheThirdAndNeverOpenEmpty` |
| Only a complete replica may lead | One wiped disk strands the shard | `anIncompleteMemberReopensTheShardAndFillsItFromAFormerOne` |
| A primary serves before its gaps are filled | Old records are not found | The same |
| A grant never carries the state | The substitute has a head and no body | `aGrantCarriesTheStateToASubstitute` |
| A returning replica keeps its whole tail | An uncommitted entry hides a committed one | `aReturningReplicaDropsTheEntriesThatNeverCommitted` |
| It drops its whole tail | It gives up committed entries | `aReturningReplicaKeepsTheEntriesThatDid` |
| A write that commits is acknowledged | It has two copies | `aSaveThatEndsUpWithTwoCopiesIsNotAcknowledged` |

## What was wrong at first

- The stories for the grant and for keeping the tail passed with their faults planted. In one the store
  noticed the missing body and repair fetched it before the test looked. In the other the returning copy
  had already been dropped. Both now hold copying back.
- The random test did not notice the rule of one disk until it ended with a rollback inside a power cut.
- "A term has at least two members" made `cluster recover` useless with one rack left: the spread rule
  allows one host there. A lone member is now allowed once an operator has given up all the others.
- A primary that could not read its tail had its whole host blamed. With no third host that would have
  repeated for ever. It now declines that one shard, and another member leads.
