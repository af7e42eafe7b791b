# The whole target on 200 hosts

## The question

[The run of 3,010 hosts](crowded-target.md) carried a quarter of the load, as most of a crowded host's cost is fixed. Do 200 hosts of four cores carry the same 90 million objects and 400,000 activations a second,
through the same events and a launch of 1,000,000? Where does their time go, and what gives way first?

These are the target's own data and load. One machine holds a twenty-fifth of those cores, so it takes 200 machines, and 54 for the load.

The ramp left one more question for the same machines. A shard loop ran for 65% of the time and waited for a core for 27%, while 28% of its machine was idle. Does a higher priority, or a core of its own, give that time back?

## The answer

**They do not.** They served 298,000 of the 400,000, and even at 160,000 the local p99 was seconds. No answer was wrong, and every object was read back.
Priority gained 3%, and a core of its own nothing. [Where the time goes](where-the-time-goes.md) has that race, and the causes.

It is one run of `d94404c1`, and took 560 core-hours. Hosts were warmed as shipped and had heaps of 5 GiB, in 14 clusters of 6 to 30 and a spare. There were Azure's round trips, and frozen disk readings.
The network is a tunnel on the same cores. The median machine had 3 to 6% of its time stolen, and about 15 at a time had over a quarter.

    plan --hosts 200 --least 2 --retiring deu kor zaf --objects 90000000 --threads 3 --sample 5040
    play ramp --rate 160000 --warmup 40 --seconds 80 --at={20:rate=1.5x,40:rate=2x,60:rate=2.5x}
    play full --rate 160000 --warmup 25 --seconds 435 --at={0:sicken=1%,40:add=can,65:retire=deu,65:off=deu}
      --at={165:freeze,171:retire,200:heal,200:off}=kor --at={225:cut,226:retire,262:heal,262:off}=zaf
      --at=290:kill=use/r2,usc/r2,usw/r2 --at={380:rate=1000000,410:rate=160000}

## The ramp

The group formed in 20 s, and took its objects in 296. Eight clusters still had short shards before the ramp began. A refusal counts as 60 s, so every p99 of activations here is a refusal.

| Offered a second | Served | Refused | Median of local activations; of all, ms | Write: median; p99 |
|---|---|---|---|---|
| 160,000 | 158,000 | 1.8% | 52; 64 | 127; 819 |
| 240,000 | 230,000 | 3.0% | 72; 86 | 164; 885 |
| 320,000 | 279,000 | 12% | 148; 197 | 254; 1,049 |
| 400,000 | 298,000 | 24% | 352; 434 | 295; 1,114 |

No step held, so the events came at the least. That rate was itself too much to judge them by.

## The clusters differ more than the steps

Each cell has the local median and p99 in ms, and the share that was refused. A p99 is over the whole step. The heirs have hosts for two clusters, so they had half the load for each host.

| | Hosts | 160,000 in the ramp | 160,000 later, with two hosts sick | 400,000 |
|---|---|---|---|---|
| `use`, the only one with cells | 30 | 78; refused; **10%** | 80; 9,699; 0.3% | 475; refused; 31% |
| `usc` | 25 | 54; 270; 0.02% | 48; 197; 0.01% | 369; refused; 16% |
| `usw` | 20 | 60; 1,868; 0.02% | 49; 193; 0.01% | 467; refused; 27% |
| `bra` | 18 | 55; 344; 0.02% | 70; 1,212; 0.02% | 500; refused; 21% |
| `uks` | 15 | 70; 803; none | 46; 803; 0.01% | 623; refused; 32% |
| `deu` | 12 | 51; 475; none | 65; 508; 0.02% | 2,687; refused; 48% |
| `uae` | 9 | 58; 1,802; none | 197; refused; **2%** | 639; refused; 32% |
| `ind` | 9 | 29; 104; none | 40; 557; none | 88; 3,080; 0.1% |
| `sgp` | 6 | 53; 160; none | 96; 10,224; 0.2% | Refused; refused; 62% |
| `jpn` | 6 | 68; 401; none | 82; 7,864; 0.07% | 377; refused; 25% |
| `kor` | 6 | 35; 125; none | 36; 143; none | 160; 8,913; 0.7% |
| `zaf` | 6 | 20; 100; none | 26; 328; none | 42; 111; 0.1% |
| `swe`, an heir | 23 | 22; 74; none | 24; 106; none | 45; 188; 0.1% |
| `aus`, an heir | 9 | 15; 92; none | 16; 442; none | 45; 319; 0.08% |

"None" is under 0.005%. At 400,000, the three clusters with 1,000 to 1,300 activations a second for each host served nearly all, and none with over 2,000 did.
At 160,000 a cluster fared as its worst machine did: [one starved follower](where-the-time-goes.md#a-slow-follower-stalls-its-cell) made most of `use`'s refusals.
One of the sick hosts was in `uae`, which has three racks. It was set aside after 4 s, and still held four fifths of its replicas over four minutes later.

## The events, at 160,000 a second

**Bold** misses the goal. "The ten" leave out the four clusters that were added or retired, and `uae`, for the reason below.

| | Goal | Measured | 0.4.0, on [276 hosts](region-and-dense-target.md) at 400,000 |
|---|---|---|---|
| Steady: refused | 0.01% | **0.18%** | 1.2% |
| Local median; p99; p99 of all, ms | p99 of 150 | 54; **5,767**; 5,898 | 66; a refusal |
| Holds or leases lost, in clusters that stayed | None | None | No holds |
| A change reaches every host, from the first | 1 s | 0.15 to 0.19 | 0.19 |
| Deciding it | | 1.2 to 1.5 s, and 3.7 with a cluster cut off | |
| Worst 5 s of the ten in an add; a live retirement; a dark one | 1.5 times steady | **2.4**; 0.8; **2.3**, of a steady 4.5 s | |
| Calls for an activation then, over steady | No storm | 1.02 at most | 1.05 |
| The live one is off | 90 s | **459**, once the load had ended | 201 |
| The frozen one is off; the cut one has handed over | | 384; 334, likewise | |
| Views mixed with no second owner | 23 s | 32.6 | 39 |
| Three racks, of 13 hosts, are killed: the longest write | 1 s | **5.8**; it was 4.5 just before | 6.6 |
| Refused in those three clusters | | 0.2% before, 4% at once, and 10% after 15 s | |
| Every replica is rebuilt | 60 s | **157, 177 and 192**, once the load had ended at 145. Up to 70 shards had one copy | 96% in 105 |
| A launch of 1,000,000: served a second | | 281,000, with 71% refused | 546,000 |
| Afterwards, refused in the ten | | 0.4% after 2 s, and under 0.05% after 16 | Still refusing |
| Least free disk | 2 GiB | 3.6 | 5.2 |
| Promises broken in sampled calls | None | None in 213,090 | None in 218,268 |
| Read back, with three retired clusters off | All | All, in 164 s, but with **two** off | All |

The judge set a host aside 253 times in the play's 435 s, and about 15 were aside at a time.

## What spoiled it

- **The generator sent a retired cluster's players to the wrong place.** Those of `deu` went past its heir `swe` to `uae`, which has nine hosts and was already shedding calls.
  `swe` answered 48,600 calls a second before and 51,700 after, where 57,000 more were due. `uae` went from shedding 20,000 a second to 121,000, three to seven seconds after the change.
  For the rest of the play both lost half of their activations, which is about 6% of the group's. By reading, `load` moves on again at any `NOT_JOINED` that comes 3 s after a move, or if it has no session by then. Which it was is not known.
  So `swe` never had its players, and the live retirement's waits say nothing of an heir. The other two retirements' players went where they should.
- **The third cluster was still on for the read-back.** The script waits 120 s after the play, and the last list finished a few seconds later.
- **Twelve generators could not start the last play,** since a cluster of theirs was off and refused their connections.
- **The four changes overlapped,** as none ended in the time that the script gave it.

## Against 0.4.0

**This is no better for each host, and may be worse.** That release served 1,435 activations a second for each of its hosts, with 1.2% refused and a median of 66 ms. At the same rate for each host, this one refused 12%, with a median of 148.
Its launch served 1,980 for each host, and this one 1,410. Its live retirement took 201 s under a greater load.

The runs do not compare exactly. They had other machines on another day, and that one left out its eight worst, while this one kept them all. Each host here had 38% more data, and as many more saves of objects that are held throughout.
Only both releases in turn on the same machines would tell.
