# Forgetting a shard's tombstones

## The problem

A removal leaves a tombstone, so that a replica which missed it learns of it by copying. Escrows are
removed tens of thousands of times a second: at 20,000 a second, tombstones that stayed would number 1.7
billion after a day. But a disk that returns after the tombstone has gone brings the record back to life.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Keep them for a fixed time | A disk restored from an older snapshot gives a wrong answer, so safety would rest on a clock |
| Keep them until every former member has caught up | A host that never returns keeps them for ever, and a rolled-back member is not a former one |
| Compare all keys when a disk returns | Every return reads the whole shard, however little was missed |
| A horizon: a position that each replica stores | A disk from before it must copy again |

The primary raises the horizon only while every member is complete, so nothing below it depends on any
other disk. A disk that meets a later horizon than it has covered gives up its records below it, and
offers none of them to others. Time decides only how much is copied, never what is answered.

The horizon trails the log by 15 to 30 s: at most 600,000 tombstones at the rate above, over the whole
group. It stands still while a substitute is incomplete, which is what lets a host that returns within
its minute fetch only what it missed. The term history is trimmed at the same point, so it stays short.

With the check on returning disks taken out, `tombstonesAreForgottenAndAnOldDiskBringsNoRecordBack`
fails. A hundred random seeds did not notice, so that story is the guard.
