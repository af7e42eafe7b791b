# In a crowd, a client has a fourth connection

**Open. Found by** a review: `CrowdTest` had been changed to allow it.

**How it shows.** Among 30,000 sessions a client keeps to three hosts, but has four connections to them. So ports fill sooner than [three for each game server](../../crowds-of-game-servers.md) would fill them.

**Cause.** A renewal takes a connection of its own if any save is unanswered, however small, and that is kept for up to a minute. 0.4.0 has the same code, and no renewal met a save on the test's seed.

**No fix was built.** Small saves could be left out of that rule, but a renewal would then wait behind any number of them.

**Test.** `CrowdTest.itHasThreeConnectionsWhileItSaves`, which is expected to fail.
