# Trying cells with random faults and an upgrade

[Cells](cells.md) were the default from thirty hosts on, but no seed was that large, and no real cluster had moved into them.

## Seeds

One seed in eighty now has a first cluster of 29 to 34 hosts in three to seven racks, with 96 shards. With 29 it gains a host as the faults begin, and moves into cells amid them.
It has dice of its own, so every other seed is as it was. Two faults among thirty hosts seldom meet in one shard, so a victim that no ambush picks is a partner of the last, and stores are lost within a cell.
After healing, all moves must end. Such a seed costs about three usual ones.

The first 41 kept every promise, on the planner as it was before [it lost its slices](dropping-a-turn.md). So did 53 more on 1d520894. Those are small sweeps.

## The upgrade

`bin/test-upgrade-into-cells` restarts thirty hosts of 0.4.1 a rack at a time, under that release's load of 200 activations a second. They had only the quick compiler, and shared six cores with the load.
It ran on 5980df50, and on 97ef910d, which has [longer rests](longer-rests.md).

| Local activations, ms | Seconds | Median | p99 of the median 5 s | Of the worst |
|---|---|---|---|---|
| On 0.4.1, just started | 15; 15 | 36; 69 | 297; 160 | 373; 498 |
| Upgrading | 133; 139 | 73; 81 | 254; 299 | 541; 750 |
| Moving into cells | 53; 55 | 43; 43 | 124; 164 | 285; 356 |
| In cells | 19; 11 | 8; 16 | 69; 66 | 81; 80 |

No call failed in either, of 264,000 each, and every promise held. After the second no host had over four peers. The first run's count of them failed, by a mistake in the script.

The move was no worse than the restarts before it, but its worst 5 s were about four times those in cells. **So it is not shown to be unfelt.** Its hosts had just started and were still scattered,
and there was no warm, scattered run to set beside it. There were only 9,000 objects.
