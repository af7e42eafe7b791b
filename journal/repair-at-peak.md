# Copying gives way to clients

## The problem

With 90 million objects, rebuilding three racks made their clusters refuse up to 36,000 activations a second.
The only limit was 32 MiB a second for each host. With records of 300 bytes that is 100,000 a second, so the limit
never held, and copying took whatever it could get of the thread. Nothing limited the source at all.

`bench/run --only repair-at-peak` shows it on four hosts with 1.5 million objects.

## Options

| Option | Why not |
|---|---|
| A lower limit, or one on records | Wrong for some machine, record size or load. Not built |
| Copy only while the thread is idle | Batches grow with the load, so a thread is seldom idle well before it is full, and a saturated host would never finish. Not built |
| Stop while the host sheds | By then the p99 is 250 ms. Not built |
| **A share of the thread, which falls as work waits longer for it** | Chosen. Handover uses the same measure, `rpc.Pressure` |

The share is of measured time, so cold code and slow disks count. The lateness of the copier's own timer is part of
the measure, which shows a machine that is short of CPU even if this host has few clients.

## What a page and a substitute cost

- A page was up to 512 records, at two reads each, however long those took. It now ends after half a millisecond.
  The reads are still on the core's thread, as a grant's are, so one slow read still holds it.
- Each page took a pass over the replica's whole index. Short pages would have made that worse, so one pass now
  serves 1,024 records (`store.Bookmark`). In a profile of the copying, reads were a third of its time, that pass
  7%, and merging at the target a sixth.
- While a member was incomplete, every grant and release carried the body. Once a record has changed in a term all
  members have its body, so only its first change does.

## Figures

Five cores of a machine that other work shared, with the data in memory; one run each. The rate is 80% of what each
run found that it could sustain, and that varied with the other work. 2.25 million records were copied.

| | Activations a second | Steady p99 | Worst 5 s of the repair | Refused | Copying took |
|---|---|---|---|---|---|
| Before | 27,900 | 20 ms | 12.1 times | 33 | 9 s |
| After | 20,600 | 25 ms | 4.9 times | 0 | 26 s |

The worst 5 s are still far from 1.5 times steady, and the cause was not shown. In three more runs, at 20,000 a
second, the machine was too noisy to compare: each refused activations before the repair began. Held to its floor, a
25th of the thread, the copying left the p99 of each second at 13 to 78 ms, against 11 to 86 ms just before it. But it
finished only 17 replicas of 288 in 25 s, or about 2,000 records a second for each host. So the floor was not made the rule.

At that floor, 13.5 million replicas over 2,850 hosts would take a few seconds after the minute's wait. The 21 million
on the 270-host run's three clusters would take over two minutes, if those were saturated throughout. Neither was run.

## What was wrong at first

A source gave up on a request after 2 s, which is when its asker did. With a long queue it would have served each one
just too late. It now refuses after 1 s, and the asker tries its next source.
