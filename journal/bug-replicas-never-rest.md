# Replicas went to and fro near a `freedisk` bound

**Found by** the models that first built it, who left it [open](stale-disk-readings.md). It failed `DiskTest` once taking early terms out had shifted the timing.

**How it showed.** About once a minute a host 22% clear of its bound was given nine replicas, turned one away, and lost all nine again.

**Cause.** The host withdrew its refusal as soon as one copy would fit, but the planner knows no sizes, and sends and takes back several together.

**Fix.** Each further refusal stands until a copy would fit with another 10% to spare, up to 30%. The count starts again when the
roster or the operator's orders change, so a repair or a drain gets all the room that there is.

**Cost.** Such a host may keep fewer replicas than it could.

**Test.** `DiskTest.aHostThatWasRelievedTakesBackWhatItCanKeepAndRests`. Its story was also run for 600 s on twelve seeds: ten rest
within the 150 s that it allows, one at 170 s and one at 270 s. Before, four of eight moved later than that, one of them after 460 s.
The case where a segment is nearly a tenth of the bound was not tried again.
