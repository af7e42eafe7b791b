# Trouble on real machines

The judge of hosts, shared syncs and the scheduler were each tuned on one machine or in the simulator. These runs put them on separate machines,
beside release 0.2.0 (`e645d46`). [Scale](../docs/scale.md) has the method and the final figures.

## Every run on 40 hosts

All at 5,320 activations a second. Each letter is one set of machines, and runs are in order.

| Machines | Commit | Calm median, ms | Calm p99, ms | Machines' CPU for an activation, ms | Silent rack, longest call |
|---|---|---|---|---|---|
| A | `e645d46` | 8 to 11 | 23 to 41 | 7.2 | 1,942 ms |
| A | `b242773` | Its waits were not kept | | | |
| B | `3bf76ef` | 5.2 to 6.3 | 15 to 28 | 7.1 to 7.9 | 954 |
| C | `e645d46` | 5.8 to 8.0 | 17 to 31 | 8.5 | 1,761 |
| C | `e020c46`, while 240 other hosts ran | 8.6 to 10 | 32 to 49 | 8.1 | 987 |
| C | `5e762f6` | 10 to 12 | 32 to 41 | 8.4 | 799 |
| C | `e645d46`, calm only | 10 to 11 | 52 to 55, over 40 s | | |

The second and third rows of C looked like a regression in calm. The first guess was the other group on the same hardware, but the figure stayed once that had gone.
The last row is the control: the release had become slower still. So the machines drifted, and these runs show no change in calm either way.
Alternating short runs would have told more than one long run of each.

## What they showed

- **The first judge chased its own tail.** On `3bf76ef` it set 45 hosts aside needlessly in five minutes, with 20 elections. Each verdict gave the leader work, which
  made it look slow, so it handed over, and its successor did the same. Quiet labs and the simulator had shown none of it. After the thresholds were changed, one run had no
  election and one had one. Both still set a few of the slowest machines aside in calm, and about a dozen while the objects were loaded.
- **A sick host now costs about one second**, where it used to cost all of its sickness. On `3bf76ef` a starved host gave one second at 99 ms, and then 17.
- **A silent rack still takes 0.8 to 1 s**, although new terms open in under half of that in a lab. Where the rest goes was not found.
- **The CPU hardly moved.** The host's process has about a third of a core, and the tunnel as much again and more. At 8 ms an activation, the full target would take
  3,200 cores of such machines. One commit fewer, by writing and releasing in one call, saved 10 to 13%.
- **Loading** gave up at least once on every load machine with the release, and never with the new code, which also took 50 to 70 s against 82 to 93.

## A power loss

On `5e762f6`, all 40 machines lost power under load, and were started 2 s later. Two hosts did not start: they had been restarted earlier in the run, and the power loss
emptied the lab's own list of them, which `bench/scale` now syncs. Shards with both as members waited for them, as they should, so reading everything back stopped at 84%.
No answer was wrong, and `check` found nothing in 83,661 calls on one object in 200. The run was not repeated.

## 240 hosts

No handover finished; [sending-records-unasked](sending-records-unasked.md) has the causes. In the dark cluster's heir, most claims of its objects ended as `UNAVAILABLE` and not
`STRANDED` (174,000 against 26,000), since a survey of every seat is rationed, and each was repeated until its timeout. The heir's p99 stayed near 60 ms.
The script was not rehearsed at a smaller size, and objects were not read back afterwards.
