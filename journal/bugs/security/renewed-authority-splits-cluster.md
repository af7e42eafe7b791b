# The renewal of an intermediate authority split the cluster

**Found by** a model's reading of cert-manager, and shown on real hosts of 0.5.0. The authority got a new key under the same root. Two hosts of three were renewed, cut the third off, and refused saves.

**Cause.** Hosts showed no intermediate, since a relayed packet had room for one certificate, and a folder has only its own chain.

**Fix.** Hosts send their intermediates in handshakes, and in the introduction of a relayed packet. That needs no gate: an older host already accepts a chain in a handshake, and keeps the new field as it checks the MAC. A new root goes in [the operator's file](renewal-forgets-revocations.md).

`ChainDates` had a fault that this would have brought out. It took the only authority of the issuer's name for the issuer, so an expired one in a client's file would have ended its successor's certificates. It checks the signature then.

A model tester then tried clients that have only the root. Two still looked at a host's own certificate alone: Python missed the revocation of an intermediate, and Java hung up whenever its file changed. Both go by the chain now. The Java client of 0.5.0 still hangs up so, and dials again.

The first reading also showed that cert-manager joins a subject's repeated attributes with `+`, which `Identity` refused. It reads them all now.

**Cost.** With an intermediate, a handshake and a relayed packet are one certificate longer. With `tenure certs` there is none.

**What is left.** A certificate still ends with the copy of the authority that signed it, as for any peer. The host warns 30 days ahead.

**Tests.** In `IntermediateTest`, `aHostUnderARenewedAuthority…` and `everyValueOfAJoinedAttributeCounts`. The conformance case `trustsAHostByItsRootAlone…`.
