# A host of another cluster ended a healthy cluster's sessions

**Found by** the clients tester, a model. It had a dead host's address, and a quarter or so of the game servers lost all their objects.

**Cause.** It answered `SESSION_EXPIRED` for sessions that it could not know, and clients took its routes.

**Fix.** Clients check who answers: see [the main entry](client-wanders-to-other-group.md). For those that do not, a host answers `UNAVAILABLE` to a session whose seat has another cluster's name. A close over the binary protocol is still `SESSION_EXPIRED`, since released clients would repeat it for ever.

**Cost.** None beyond that entry's.

**Tests.** `WrongClusterTest.anotherClusterDoesNotCallASessionExpired`, `StrangerTest.aStrangerThatTakesOverAnAddressIsSentNoCall`.
