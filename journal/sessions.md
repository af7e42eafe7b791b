# Sessions: what goes in the log, and what a lapse means

## The problem

A game server holds thousands of objects, so ownership rests on one lease per server. That lease is renewed every two seconds by up to 50,000 servers a cluster, and it must stay true across a change of the controller's leader, a deposed leader that does not know it, and an operator's recovery.

## Renewals

| Option | Cost | Verdict |
|---|---|---|
| Commit each renewal | 25,000 log entries a second at the limit, each applied by every host | The controller's work would grow with hosts times servers |
| The leader answers from memory | None | A deposed leader extends a lease that its successor is about to end |
| Memory, confirmed by a quorum in batches | One round of messages a batch | Chosen. A new leader knows nothing, so it starts every lease again |

The figures are arithmetic; only the last was built. The price is that a dead server's objects stay owned for a further 11 s if the leader changes just then.

An expiry is a decision made from one leader's clock. If it were forwarded to the next leader like other commands, it could end a session that the next leader had just renewed. The first plan fenced this with a "reign" committed at each election. It was dropped before it was written, because the controller promises that a leader's own command commits in its term or never.

## Slow renewals

Clients first gave a renewal 2 s, and then tried another host. That suits one dead host, but when every host is slow
no renewal is ever waited for. With five hosts each stalling for up to 1.5 s, renewals took up to 3.9 s, and a client
that dropped them lost its lease though the cluster had confirmed them all. So a slow renewal is joined by another,
and the newest answer counts.

Two drafts were wrong. One waited only until the present lease ended, though an earlier answer may extend that
meanwhile. The other counted the gap between renewals from the answer: with answers taking up to 7.4 s, 172 of 500
modelled runs lapsed, and none when it is counted from the send.

## When a revocation can be forgotten

Renewals must carry a revocation until the owner cannot miss it. Acknowledgements would need a log entry each, and a field that every client must get right. Keeping it for the session's life grows without bound on a long-lived server.

Chosen: forget after one outwaited lease, and make a lapse final in the client. An owner whose lease is unbroken through that span has had a renewal that carried the revocation. One whose lease broke owns nothing, and opens a new session. The cost is that a server which pauses just past its lease loses its objects even when the cluster had not yet ended the session.

## Recovery

A recovered controller may have forgotten deaths, so no listed session can be trusted. It may also have forgotten openings, so an *unlisted* id is not safely dead either: its lease may still run. Ending the listed sessions a lease later would miss those. So the table is emptied at once, and for one lease the question "is this dead for good?" is refused for every id from before.
