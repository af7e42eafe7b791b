# A leaked key kept its role after its authority was removed

**Found by** the stress tester, a model. A handshake that began before the removal and ended after it gave a connection that was never
closed, and an operator's command on it succeeded 45 s later.

**Cause.** Trust was checked against the file as it was at the handshake's first byte, and again only once, at the reload, over the connections that were complete by then.

**Fix.** Each connection notes which reading of the file vouched for it, and until when. `TlsGuard.review` checks it again whenever that is
not the current reading: as the handshake ends, and every two seconds. So no order of reload and handshake is left to miss.

**Cost.** One more check of a signature for a handshake that straddles a reload.

**Test.** `TrustTest.aHandshakeThatEndsAfterItsAuthorityWasRemovedIsCutOff`.
