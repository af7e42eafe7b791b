# A wait slept on after its host lost a route

**Found by** a model tester. Release 0.4.0 has it too.

**How it showed.** Claimants waited for objects that were owned in another cluster. One host was cut off from that cluster, and 5 s later the owners released. Of 16 claims, 8 were granted only 26 s after that.
With the cut made before the waits, all were granted at once.

**Cause.** Only a call that had timed out put its route in doubt, and a call that had taken a lost route waited out its time even once a bypass was open. A forwarded save that waited 5 s had the same cause.

**Fix.** `Messenger` looks at each open call twice a second. It has the route probed, and ends the call as `UNKNOWN` if that is now bypassed, as it does for a broken connection.

**Not taken.** Giving a fetch only the second in which its holder answers. That would leave prefetches and forwarded calls as they were, and fail waits on slow disks.

**Cost.** Up to two probes a second to each peer at which a call waits.

**Tests.** `WaitOnALostRouteTest`, and `PartialCutTest.inACutBetweenTwoRacks…` on shift 2.
