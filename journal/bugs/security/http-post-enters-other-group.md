# Another group acknowledged a post over HTTP

**Found by** a model tester, on real hosts of 0.5.0 without TLS. A shop's host address passed to staging, which had a player of the same name. Staging took the order, and production never saw it. Looks and updates went the same way. `?group=` was accepted and ignored.

**Cause.** Only the opening of a session checked the group.

**Fix.** The connection checks `?group=` before any route's handler runs, so no route can ignore it. Beyond loopback and without TLS, a look, a post and an update must have it, as a session must (`GameCalls`).

| Not taken | Why |
|---|---|
| `group` in the body | A look has none, and hosts of 0.5.0 refuse an unknown key, so no caller could add it before the upgrade |
| Require it of operators' calls too | The status is where the id is learned, and older commands must still be able to operate a group during its upgrade. A command takes the id from the host that it calls, which would prove nothing |

**Cost.** Such callers must add the parameter before hosts are upgraded. That includes `object write` of 0.5.0's command.

A tester then found that the parameter undid [the guard of the id `.`](../clients/dot-ids-leave-the-path.md), which goes by a call's having none. `Call` now keeps the group apart from a route's own parameters.

**Tests.** `SessionlessCallsTest`, and `OpenApiTest.aCallWithNoSessionIsServedOnlyInTheGroupThatItNames`.
