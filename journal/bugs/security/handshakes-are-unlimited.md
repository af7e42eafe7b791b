# Strangers could fill a host's handshake threads

**Found by** a review.

**How it showed.** 400 connections that only sent a TLS hello, again and again, took two of a real host's four processors. Every other handshake, the host's own too, waited in the same queue, which had no bound and kept the work of closed connections.

**Fix.** `Handshakes` charges processor time to a token bucket and to the caller's address, and refunds it when a certificate is shown. The bucket fills at a quarter of the processors, and one at most.
The host's own dials go first, and then the address that owes least. A caller that sends more than 48 KiB ahead of its handshake is not read from.

One run of each, on a busy machine, with the flood and the fleet on the host's own four cores:

| Under that flood | 0.4.0 | First try | Now |
|---|---|---|---|
| Processors spent on handshakes | 1.92 | 0.21 | 1.02 |
| A fleet of 5,000 behind another address | 31 s | 26 s | 18 s |
| 1,000 behind the flood's address | 7 s | **76 got in** | 5 s |
| An owner's saves that failed | 0 | 0 | 0 |

**Tried first.** A fifth of one processor. That made it cheap to keep out everybody who shares the flood's address, as all do behind some load balancers.

**Not taken.** A rate for each address would hold back a fleet behind one. A low thread priority would starve honest handshakes on a busy host.

**Cost.** Hosts no longer offer the finite-field groups, whose cost a caller could choose; TLS 1.3 requires P-256 of every client.
Within one address a flood and a fleet look alike, so a large flood still keeps its neighbours out.

**Test.** `HandshakesTest`.
