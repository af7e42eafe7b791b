# One certificate could lock all others out of a cluster

**Found by** a review of the project's records. It was then shown in the simulator.

**How it showed.** One name opened 50,000 sessions, and another was refused its first.

**Cause.** Only the total was limited.

**Fix.** There is a reserve of 20,000 more, open to any name that has fewer sessions than are left of it (`SessionShares`).
A lower cap for each name would break a fleet that shares one certificate, and ending the largest holder's sessions would evict players.

**Cost.** A cluster can have 70,000 sessions. The reserve opens once its hosts all run 0.4.1.

## A cap for one name

The reserve does not spare a fleet: a name that already has 20,000 gets no more while another fills the rest. So `tenure certs limited --sessions N` caps a name, in the subject's ST. The session table checks it as it applies the opening, so calls at many hosts cannot pass it together.

| Not taken | Why |
|---|---|
| Caps in the configuration | A change of the group for each new shop, and a second place that says what a name may do |
| A cap in a plain game server's certificate | Its principal is stored with sessions and states, and has no place for rights. A limited one may be given every use |

It holds once the cluster's hosts all run 0.5.1. At first any ST was read as the cap, and a model tester's `ST=California` was shut out by the upgrade. It now has a prefix (`SessionCapTest`).

**What is left.** Handshakes have no limit. Within one name no cap can help. Take a fleet of a thousand servers, and one thief with their key who opens a thousand sessions: a host sees the same certificate and the same calls. For the same reason it cannot tell which of them may take an object. A certificate for each server, [limited](../../../docs/security.md#roles) to its classes, is what tells them apart.

**Tests.** `CrowdTest.oneCertificate…`, `SessionOwnerTest.aNameWithACap…` and `TlsTest.aLimitedCertificateOpensNoMore…`.
