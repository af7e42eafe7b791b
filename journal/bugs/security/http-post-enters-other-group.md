# Another group acknowledged a post over HTTP

**Found by** a model tester, on real hosts of 0.5.0 without TLS. A shop's host address passed to staging, which had a player of the same name. Staging took the order, and production never saw it. Looks and updates went the same way. `?group=` was accepted and ignored.

**Cause.** Only the opening of a session checked the group.

**Fix.** The connection checks `?group=` before any route's handler runs, so no route can ignore it. Beyond loopback and without TLS, a look, a post and an update must have it, as a session must (`GameCalls`).

| Not taken | Why |
|---|---|
| `group` in the body | A look has none, and hosts of 0.5.0 refuse an unknown key, so no caller could add it before the upgrade |

**Cost.** Such callers must add the parameter before hosts are upgraded. That includes `object write` of 0.5.0's command.

A tester then found that the parameter undid [the guard of the id `.`](../clients/dot-ids-leave-the-path.md), which goes by a call's having none. `Call` now keeps the group apart from a route's own parameters.

## Operators' calls

They were left out at first, so a script's `POST /v1/config/retire` could reach another group. They must now name theirs too. That met three obstacles.

| Obstacle | Answer |
|---|---|
| The status is where the id is learned | It is exempt, with the probes, the metrics, the schema and the console's files |
| Older commands and archivers must work during the upgrade | It is demanded only once the whole group runs 0.5.1 |
| A new cluster's hosts are in no group | They take an operator's call whatever it names, but for the archiver's |

The command names `TENURE_GROUP`. Without that it takes the id from its `--host` when it is first asked for one. That proves nothing of the first call, but keeps the later ones, and those to other hosts, in one group. Demanding the variable was not taken: `config inject --wait` and `apply` found a group, and cannot be told its id beforehand.

**Tests.** `NamedGroupTest`, `NamingTheGroupTest`, `SessionlessCallsTest`, and `OpenApiTest.aCallWithNoSessionIsServedOnlyInTheGroupThatItNames`.
