# Settling by the leases given, not by the roster

A version is settled when no host can be active with an earlier one. The first rule was that a controller
reports once every host on its roster has the version, or it has waited one host lease.

The roster names one process for each host. A process that it has replaced or struck off may still be
running on the other side of a cut, with a lease that has seconds left, and "every host on the roster"
says nothing of it. A host that died long ago has the opposite fault: it delays every change by 5.5 s.

The leader therefore goes by what it granted. It remembers the version and time of each lease, by process,
and reports when none for an earlier version is still running. A new leader knows nothing of the last
one's leases, so it reports nothing for its first 5.5 s. That is the price: a change made just after an
election settles in up to 5.5 s in place of 0.3 s.

## Simpler rules that fail

Each of these was put into the code in turn, and the tests in `io.tenure.sim.config` failed.

| Rule | What happens |
|---|---|
| Leases are renewed whatever the host's version | A host that cannot sync stays active on the old version |
| A new leader reports at once | The version is called settled while a host still has the old leader's lease |
| Standing is granted until the next version is learned | A cluster that voted for its own removal and went dark renews itself for ever |
| The injecting host finishes the vote | It dies after one vote, and nobody learns the outcome |
| Any majority may remove any clusters | The live ones are removed, and what is left can never change again |
