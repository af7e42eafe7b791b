# One certificate could lock all others out of a cluster

**Found by** a review of the project's records. It was then shown in the simulator.

**How it showed.** One name opened 50,000 sessions, and another was refused its first.

**Cause.** Only the total was limited.

**Fix.** There is a reserve of 20,000 more, open to any name that has fewer sessions than are left of it (`SessionShares`).
A lower cap for each name would break a fleet that shares one certificate, and ending the largest holder's sessions would evict players.

**Cost.** A cluster can have 70,000 sessions. The reserve opens once its hosts all run 0.4.1.

**What is left.** A name that already has 20,000 gets no more while another fills the rest. Handshakes have no limit.

A cap that an operator sets for a name would add nothing to that. The reserve already spares other names with no setting, and within one name no cap can help. Take a fleet of a thousand servers, and one thief with their key who opens a thousand sessions: a host sees the same certificate and the same calls. For the same reason it cannot tell which of them may take an object. A certificate for each server, [limited](../../../docs/security.md#roles) to its classes, is what tells them apart.

**Test.** `CrowdTest.oneCertificate…`.
