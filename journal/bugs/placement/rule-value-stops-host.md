# An odd value in a rule stopped the host that was asked

**Found by** the stress tester, a model, whose fuzzer met two such values among 650,000 that looked like addresses.

The cause, the fix and the test are those of [the mistyped range](mistyped-range-stops-hosts.md), with other exceptions from the same call. It costs nothing.
