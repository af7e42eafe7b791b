# Fewer messages for protected objects

## The problem

A `survive: cluster` cycle costs over three plain ones. A model's design, from labs of 76f23d58 at 175 and 139 µs, proposed one message to each standby host for a turn's copies and for its grants' questions. The goal was 100 µs, together with cheaper logging.

`bench/run --only profile-survive` gave this, once, for six hosts on six busy cores.

| Of 188 µs | µs |
|---|---|
| The store, and the disk's threads | 69 |
| Sockets and loops | 41 |
| Records | 18 |
| Replication | 16 |
| Calls between hosts | 8 |

So what is paid for each message is at most 12 to 15%. A cycle has one copy and one question. Copies took [shortcuts](standby-costs.md), but a grant's question went to the usual contact, which passed two in three on.

## What was tried

1. **Questions take the shortcuts too.** It is one condition. By count, a busy host's protected grant loses a hop inside the standby cluster, and a cycle has 4 messages between hosts in place of 5.3.
2. **[Convoys](../experiments/convoys/README.md).** A host that is behind gathers a turn's requests for one standby host into one call, under one timer. A shard that is stuck is left out of the answer after half a second, and asked again alone.

Both were timed together, with `bench/run --quick --only survive`, in turn on 32 EPYC cores. Neighbours disturbed the first pair.

| | Cycles a core-second | µs on the shard loop | Activation p99, ms |
|---|---|---|---|
| Before | 3,097; 3,177; 3,206 | 187; 170; 171 | 68; 60; 63 |
| Both | 3,007; 3,412; 3,365 | 179; 170; 164 | 71; 55; 60 |

That is 6% by the medians, and 2% on the shard loop in the quiet pairs. The rate did not change. The first change was not timed by itself.

## The choice

The shortcut is worth having, and convoys are not. It is in the product, and [by itself](cheaper-calls.md#what-was-kept) saved 5 to 8%. Convoys are 130 lines and a new message, and make a grant wait for other shards' replicas. Their gain also needs few hosts: among hundreds, a turn seldom has two requests for the same one. **The goal is missed, at about 300 µs on that machine.**

**A wrong guess** was that gathering would take most of the 12 to 15%. A turn's messages already share a packet, and each rider is still built, parsed and routed.

## Not built

- **One word from a standby's controller for all grants.** A seal is each shard's own, so this would change who may lend a copy. Every host of the holder would also call one leader.
- **A quick turn for protected objects.** By the profile it could save about 4%.

What is left is mostly twelve appends and six copies of the state, so cheaper logging comes first.
