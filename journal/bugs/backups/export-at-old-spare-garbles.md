# An export at an older spare cluster garbled states

**Found by** a model tester. It exited 0, and a state began with its envelope.

**Cause.** Letters begin once the joined clusters run 0.4.0. A spare or retired one of 0.3.1 could still ask them for
records, and took each body for a state.

**Fix.** `OlderAskers` refuses a look-up, a page or a backup's page with an envelope, unless the asking cluster is joined
or its card shows 0.4.0. Holding letters back for spares was rejected, as a forgotten one would stop them for good. A
host of 0.4.0 still answers such a request.

**Test.** `OlderSpareTest`.
