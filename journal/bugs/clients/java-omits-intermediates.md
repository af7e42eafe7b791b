# Java could not connect under an authority that the hosts' files lack

**Found by** a model tester. A game's certificate came from an intermediate authority, and the hosts had only the root. Python and C++ connected. Java was told that no certificate "was shown".

**Cause.** Java offered its own certificate alone. That names no authority that the host asks for, so it sent none.

The host had the matching fault. It kept only a caller's own certificate, so by reading any change to its file hung up on such a Python or C++ game, and an open connection outlasted the intermediate.

**Fix.** Java's clients and commands send the authorities between their certificate and the root, chosen by signature, unless they have expired. Tenure's own authority has none, so its handshakes are as before.
A host keeps all that it was shown. It checks that chain again as a handshake would, when its file changes or any certificate in the chain expires.

On three real hosts the earlier Java client was refused, and Java, Python and C++ now all connect and save across a change of the hosts' files. All three are cut off when the intermediate expires, and when the root is removed.

**A first form failed.** It sent only the longest-lived certificate of each authority. A second model tester gave it a renewal that starts tomorrow, and a copy cross-signed by a root that the host lacks. Java was refused with both, and Python was not.

**Cost.** Removing an intermediate from the hosts' files no longer shuts Java out while the root stays. It never did a caller that sent its chain. The manual says to revoke it.

**Not taken.** Hosts still show only their own certificate, since that is all that a relayed packet carries. So every file needs the authority that signed the hosts'.

**Tests.** `IntermediateTest`, whose seven cases failed before. That a connection ends as its intermediate expires was seen only on the real hosts.
