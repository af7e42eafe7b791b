# Gossip carries a configuration; a vote decides it

## The problem

The group has no master, yet a change must be refused while the last has not reached every active host,
and the change that matters most is made during an outage, to retire the cluster that is dark.

The multi-cluster support in Orleans (up to 3.1) has the same operator's model, and we read its source
first. Versions are wall-clock times that hosts do not persist. The check for lagging hosts is a poll,
which fails on a dead cluster and so must be switched off in an outage. An exhaustive model of its rules,
with three clusters, gave two owners on adding, on removing, and with two changes pending.

## Options

Only the last was built. The first was modelled, and the other two ruled out by reasoning.

| Option | Why not |
|---|---|
| The latest timestamp wins, by gossip | Two operators can each pass the check and inject. One clock a year ahead outranks every later change |
| Every joined cluster must agree | The dark cluster can never be retired |
| One Raft group across the regions | A second consensus, with its own voters to place and replace, for a decision that is seldom made |
| **One Paxos decision for each version, with each cluster's controller as an acceptor** | Chosen. A vote is a commit of a log that exists anyway, and the acceptors of n+1 are simply the clusters joined in n |

A vote cannot make a dark cluster stop. So a cluster grants only under a lease from the others, its
*standing*, and a cluster that has voted on the next version gives no more standing for the last. A host
that cannot be reached is then inactive after a known time, and no check ever has to be switched off.

## The price

- A cluster that is cut off for 20 s refuses activations, even of objects that nobody else could be given.
- A dark cluster can be retired only from a group of three or more.
- The operator waits for several round trips to a majority: 0.76 s among 14 simulated clusters, where
  [spreading the result](forwarding-on-receipt.md) takes 0.12 s.

## What failed

The rules that looked sufficient and were not are in [settling by leases](settling-by-leases.md), each
with what it broke. The first plan for a recovered controller, that it abstain, is in [voting after
recovery](voting-after-recovery.md).

One seed in 60,000 had a healthy cluster refuse a change for want of its own answer. All three tries of the
survey went to the host that had led when it began, and that host had just handed over. Each try now
goes to the present leader.
