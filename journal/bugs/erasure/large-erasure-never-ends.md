# An erasure of 6,400 names never ended

**Found by** a model tester. The objects were deleted, but their states stayed.

**Cause.** All names went in one request, which passed a host's limit.

**Fix.** They go 4,000 at a time.

**Test.** `ErasureTest.hostsAreAskedInTwoRoundsOfRequestsThatTheyCanRead`.

**Cost.** Each page has its own rewrites, which hosts of 0.4.0 understand too.
