# Replicas went to and fro near a `freedisk` bound

**Found by** the models that first built it, who left it [open](../../stale-disk-readings.md). It failed `DiskTest` once taking early terms out had shifted the timing.

**How it showed.** About once a minute a host 22% clear of its bound was given nine replicas, turned one away, and lost all nine again.

**Cause.** The host withdrew its refusal as soon as one copy would fit, but the planner knows no sizes, and sends and takes back several together.

**Fix.** Each further refusal stands until a copy would fit with another 10% to spare, up to 30%. The count starts again when the
roster or the operator's orders change, so a repair or a drain gets all the room that there is.

**Cost.** Such a host may keep fewer replicas than it could.

**Test.** `DiskTest.aHostThatWasRelievedTakesBackWhatItCanKeepAndRests`. Its story was also run for 600 s on twelve seeds: ten rest
within the 150 s that it allows, one at 170 s and one at 270 s. Before, four of eight moved later than that, one of them after 460 s.
The case where a segment is nearly a tenth of the bound was not tried again.

## The second fix

That left the cause: seed 2 of the test's story still moved replicas after 224 s. A trace showed a host with room for 8 being sent 16 at once, each time.

A host that has turned a copy away, or come within 10% of its bound, now tells the leader for ten minutes that it is **wary**. Moves that can wait then bring it one replica at a time,
so it stops where the next does not fit. All twelve seeds rest within 131 s. With segments of 8 MiB, five seeds of five move nothing after the first 2 s, and such a host keeps no replica.

**Cost.** Such a host fills at about a replica a second, and sends a notice each second.

**Test.** The same, now on six seeds. Its two neighbours again demand of each seed that a copy is turned away.
