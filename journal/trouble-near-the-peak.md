# Ordinary trouble at 80% of the greatest load

`bench/run --only trouble` has eight hosts in eight racks. It finds their greatest load, and at 80% of it freezes one rack for 10 s, starts that again, and restarts hosts in turn. Then it offers three times that load.

**One run each.** Only the first column had a quiet machine, and 0.4.0 has no such run of the faults. So the goals are not shown to be met, and the releases cannot be ranked by this.

| | Goal | 0.3.1, 32 quiet cores | 0.3.1, 12 busy cores | 0.4.0 (`e2c93b95`), 12 busier cores |
|---|---|---|---|---|
| Greatest load, a second | | 24,000 | 12,200 | 16,500 |
| Steady p99 at 80%, ms | | 58 | 315 | 1,606 |
| A silent rack: longest call; refused | 1 s; none | Not known; 3.3% | 1.6 s; none | 13.6 s; 0.02% |
| Its return: refused | None | 6.3% | 18% | 9.6% |
| Restarts: refused; worst 5 s over steady | None; 1.5 | 0.002%; 4.4 | 27%; not known | 0.01%; 2.5 |
| Three times the load: served; normal again | 90%; 2 s | 117%; 2 s | 243%; not in 10 s | 114%; not in 10 s |

A refused call counts as a minute, which hides the figures that are not known. No owner lost an object to a fault. The last column's hosts were saturated before any fault, as other work took their cores.

On the quiet machine `4ec21e6d` had a greatest load of 59,800. An earlier form of the section then gave three restarts and the lost rack 70 s together. That was enough for 0.3.1, in the first column, and not for this build at 2.5 times the rate.
The guess is that `safe-to-stop` waited for a restarted host to catch up.

In all three runs **a rack's return refused more than its loss**. By reading: the seven others are at 91% without it, and its return adds copying, for which 0.4.0 takes up to a quarter of a thread even if claims must be turned away.
That trades refusals for a shorter time with two copies. It was not traced.
