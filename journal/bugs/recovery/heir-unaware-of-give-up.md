# An heir that had not heard of a give-up took the emptied shard at its word

**Found by** the seeded simulator: seed 301166 at fd8e1d24, the only failure in 1,500.

**How it showed.** A retired cluster lost its disks before its handover, and gave its shards up. For the 0.3 s until one of the
heir's hosts heard of that, a claim there on a saved object was `NOT_FOUND` and not `LOST`. In the scripted test, `create` was
granted a new, empty object, though no claim had accepted the loss.

**Cause.** A list's lone member answers "nothing" for a shard that it gave up, since the asker knows that this proves nothing.
An asker with an older configuration does not. A joined cluster's give-up appends a list, which makes older recalls fail, but a
retired one's does not. The directory had a guard of its own against this. Recalls, surveys and pages had none.

**Fix.** `ClusterRpc` refuses every request that was sent under a version from before its receiver gave the shard up, or was
abandoned. The directory's own guard is deleted. A bundle used to raise its first request to the latest version of its riders,
which would have hidden that request's age, so requests of different versions no longer share one. The receiver alone decides, so
an asker of an older release is covered, and a receiver of 0.3.0 is not.

**Wrong guesses.** It looked like the rebuild that drops granted objects, but the run has no rebuild. The directory was suspected
next, and had the entry all along.

**Cost.** Such a request is `UNAVAILABLE` until its sender hears of the change. Any other pays one comparison of versions.

**Test.** `UnheardLossTest`. The give-up cases failed before, with `NOT_FOUND` and with a grant. The abandonment cases passed before
too: that half of the guard, and the bundles, come from reading.
