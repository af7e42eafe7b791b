# One certificate could lock all others out of a cluster

**Found by** a review of the project's records. It was then shown in the simulator.

**How it showed.** One name opened 50,000 sessions, and another was refused its first.

**Cause.** Only the total was limited.

**Fix.** There is a reserve of 20,000 more, open to any name that has fewer sessions than are left of it (`SessionShares`).
A lower cap for each name would break a fleet that shares one certificate, and ending the largest holder's sessions would evict players.

**Cost.** A cluster can have 70,000 sessions. The reserve opens once its hosts all run 0.4.1.

**What is left.** A name that already has 20,000 gets no more while another fills the rest. Handshakes have no limit.

**Test.** `CrowdTest.oneCertificate…`.
