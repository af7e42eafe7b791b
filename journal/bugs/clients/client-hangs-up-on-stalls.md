# A client hung up on each stalled host in turn, and lost its lease

**How it showed.** With stalls of up to 1.5 s on every host, and the leader's rack then lost, a session ended in about one simulated run of 100. A client that made no other calls lost it in 37 runs of 1,000, once before the rack was lost.

**A wrong guess** was that the voters were asked too late: a renewal waits 1.5 s for the leader, and a poll then takes two more stalls. Asking them at once, and holding their lease in reserve, left 22 of the 37, most at the very same moments.

**Cause**, from a trace of the client's renewals. They did not time out. A link gives a host up after 1.25 s of silence, which is less than the stalls that are promised, and hanging up threw the renewal's answer away.
A link bears longer with a host that has been slow, but each repeat went to a host of which it knew nothing yet. Five in a row took the whole lease. A busy client had met every host, and so was seldom hit.

**Fix**, in the Java and native clients. At that silence the calls on objects move on as before, but a connection that owes a renewal is kept for up to 4 s. Another renewal joins it after 1.25 s, and not 2, so a dead host costs what it did.

| An idle client, 1,000 seeds each | Sessions ended | Least that was left of a lease, s: the worst run; the tenth worst |
|---|---|---|
| Before | 37 | 0; 0 |
| The voters are asked at once | 22 | 0; 0 |
| The connection is kept | 4 | 0; 0.8 |
| That, and the voters at once | 0 | 0.4; 1.7 |
| **That, and the earlier second renewal** | 0 | 1.2; 2.3 |
| All three | 0 | 1.6; 2.6 |

The first two rows ran for 30 s after the loss and the others for 12; no session had ended later than 8 s after it. With one or five mints a second, none of 2,000 runs lost its session either.
Asking the voters at once was left out: only the leader knows who waits for an object, and its answer would seldom come first.

**Cost.** A renewal that takes between 1.25 and 2 s is now sent twice.

**Tests.** `LeaseTest.soDoesOneFromAHostThatStalled`, and the native `Leases.AndSoDoThoseOfHostsThatStall`.
