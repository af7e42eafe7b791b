# A wait sleeps on after its host loses a route

**Open. Found by** a model tester. Release 0.4.0 has it too.

**How it showed.** Claimants waited for objects that were owned in another cluster. One host was cut off from that cluster, and 5 s later the owners released. Of 16 claims, 8 were granted only 26 s after that.
With the cut made before the waits, all were granted at once.

**Cause,** by reading. `ClusterRpc.addressed` gives a fetch the claim's whole wait, though the holder answers every second. A call that was sent before the cut is never sent again through a neighbour.

**Not tried.** The fetch could be given only the time in which the holder answers.

**Test.** `WaitOnALostRouteTest.soDoThoseThatBeganBefore`, which is expected to fail. Its cut lasts 3 s. Under a lasting cut, waits that began after it failed the test too, probably because nothing had yet used the route.
