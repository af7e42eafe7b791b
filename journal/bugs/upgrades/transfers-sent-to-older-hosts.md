# Clients sent transfers to hosts that did not know them

**Found by** a review of the conformance suite, whose row for older hosts no longer checked what a client sends.

**Cause.** Letters, posts, looks and atomic writes need a lease with `api_level` 3, and neither the Java nor the native client looked at it. During an upgrade from 0.3.1 the answer then depended on the host that was asked.

**Fix.** Until a lease of the session has stated that level, such an attempt is not sent. It counts as `UNAVAILABLE`, which is what an upgraded host says, and is repeated.

**Cost.** The first transfer after the last host is upgraded can wait for one renewal.

**Test.** `sendsNothingNewToAClusterWithOlderHosts` in the conformance suite.
