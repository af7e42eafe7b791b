# What could be deleted from the group's protocols

**The problem.** The core had grown to 86,833 lines, against 80,726 in 0.4.1. A design review, a model's reading of 76f23d58, had pointed at the configuration, the eleven ways of noticing a rolled-back disk, and code for older releases. We hoped for 3,000 lines from `config`, `gossip`, `directory`, `move`, `catalog`, `history` and `rpc`, which have 21,000, with every promise kept. **We got about 490.**

## How we looked

A model read those packages whole, and also `backup` and the controller's formation and recovery. Three scripts then went over the whole core.

| Search | Found |
|---|---|
| Methods, fields, parameters and message fields that no compiled class of the product uses | 59 hits. Most are keys of records, JSON, or fields that 0.4.1 still reads or sends. The rest are a few lines each, which tests call |
| Runs of five equal lines | 996 pairs. The 40 largest are constructors, accessors and message definitions |
| Runs of 28 equal tokens | Single expressions. No protocol is written twice |

## What went

| Change | Lines, estimated; the sum is counted |
|---|---|
| The interface `Group`, which had one implementation | 130 |
| `FrozenSurvey`. A survey is now frozen as it ends, with the same snapshot as a host's view | 100 |
| Helpers in `Async`, and one way each to ask a cluster for a vote or a survey | 90 |
| `SeatLease`, and the second copy of the owners' leases in `PartingCopies` | 40 |
| Three answers to "which clusters still matter" are one, `Handovers.needed`, and its release is cached once | 40 |
| `Denials`' own batcher and two timers, for `SharedRuns` and `Coalesced` | 35 |
| The refusal of a version that a release before 0.4.1 proposed. All such a cluster's packets but gossip are turned away, which `OlderReleasesTest` holds. The marks are still written, since 0.4.1 checks them | 20 |
| The directory's quorums and the controller's commands, each built in one place | 35 |

## What stays, and why

| Candidate | Why |
|---|---|
| One record for `MilestoneMachine` and `WitnessMachine` | They answer different questions, and both formats must still be read: see [cold starts](cold-starts.md). `SoleVoterMachine` had gone already |
| `TermWitnesses`, now that milestones exist | A survivor that was away always lacks milestones, so they cannot tell a true `--unchanged` from a false one. A term in which the cluster could save can, and that is promised |
| `OtherEras` | Only it sees hosts that were declared lost and run on. A milestone is compared within one era |
| `Rollbacks.hasTwin`, the lapse in `DiskConfirmation`, `lost_tables`, `Holder.until` | Hosts of 0.4.1 rely on them during an upgrade |
| The directory's lists from before changes in place, and a shut `Gate` | A folder of 0.2.0 or 0.3.0 may be in the middle of such a handover, and must open |
| The directory's refusal of a proposer with no oldest list | Deleted, and put back. A host that lacks an old spare's card lets its packets in, and one such vote could give a name two homes. It is four lines |
| The directory's rows, and shipping one name alone | Pages hold only decisions. Votes, and names that are still undecided, need both |
| Surveys in `Detours`, beside `Vouching` | Minted ids have no hints, and a dark cluster that is not yet retired cannot be vouched around |
| Importing one object alone, beside parcels | Letters, fences and used names take the first; the second is the import's speed |
| `PastStanding` and `PartingCopies` as one | One is between hosts and one between clusters, and 0.4.1 speaks both |
| `LongMap` as a library's persistent map | Views are compared by skipping what two maps share, which PCollections does not offer |
| `Ranges` as Guava's `RangeSet` | It would add Guava to the core for about 45 lines, and convert at each message |

## A wrong turn

We turned eleven services that only keep their arguments into records, for about 125 lines, and took that back before it reached the main branch. It removes no logic, gives them value equality and accessors to their collaborators, and lets a constructor register `this` before its fields are set. `GroupView` was a record for one commit, for 25 lines, and is a class again.

## What would give more

The size of these packages is the price of their promises, so more can go only with one of those. By our count from the files' lengths: about 400 lines with the owners' minute after a retirement, 300 with opening data from before 0.3.1, and 250 with the witnesses of terms. None was measured by deleting it.
