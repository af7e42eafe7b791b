# Forwarding news on receipt

A new configuration has to reach 3,000 hosts in 0.5 s and be known to be settled in 1.5 s, because the
next change waits for that. Gossip on a 2 s timer is the usual design and the simplest.

Both ways are in the product: one setting turns off forwarding, the push by the source, and pulling on a
higher version stamp. `tenure simulate --scenario add-cluster --hosts 3000` adds the 14th cluster, with
Azure's round trips and seed 1. Times are simulated and count from the decision.

| | On every host | Known settled on every host | Packets until then, heartbeats included |
|---|---|---|---|
| Timer alone | 1,131 ms | 14,427 ms | 407,000 |
| Forward on receipt | 122 ms | 315 ms | 96,000 |
| Forward on receipt, 5% loss | 122 ms | 796 ms | 121,000 |

With loss, seeds 2 and 3 spread in 423 and 122 ms and settled in 1,207 and 1,935 ms.

Forwarding is within a few milliseconds of one trip to the farthest region, so it is the default.

The earlier model of gossip by itself gave 15 s for push-pull on the timer, and that was the wrong thing
to expect of the configuration. In the whole system the injector has each controller commit the version
before it answers, and a host's next lease renewal, at most 1.25 s later, is refused until it has caught
up. So views cannot stay mixed for longer than a host lease without hosts going inactive. The settled
flag has no such help, and its 14 s is the true speed of the timer.

## Whom to forward to

Random peers leave a host out now and then, and each choice opens a new connection. A host instead sends
to those 1, 2, 4, 8… places after it among its cluster's live hosts: eight fixed peers in a cluster of 215,
and eight routes to each host. Only the source sends across
clusters. If every host did, a change would cost 39,000 wide-area messages, and every host would hold a
connection to every cluster.

For the same reason ordinary hosts do not hold the other clusters' rosters. A card with five addresses is
gossiped and kept on disk; only leaders fetch whole lists, and deal three contacts to each of their hosts
by position, which spreads callers evenly where hashing would not.

## Keeping views mixed

We expected a slow timer and long leases to keep views mixed on real hosts. Under load they did not: an add was on
16 of 18 hosts in 0.5 s, and a retirement on all in 0.8 s, because a host fetches the version that an errand names.
Only hosts that no errand reaches stay behind. [A patch](../experiments/timer-alone/README.md) that forbids the fetch kept
most hosts behind for over 30 s. No answer was wrong, but escrows' writes waited for standbys that were behind, and 148
owners gave up. So the fetch is not only for speed. [Scale](scale-of-0.2.md#views-that-stay-mixed) has the figures.
