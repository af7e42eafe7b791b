# A caller whose authority had expired was still let in

**Found by** the libraries tester, a model, with an authority of its own that ended before a certificate that it had signed.

**Cause.** Java checks no date of a trusted authority, and the host's own checks looked only at the caller's certificate.

**Fix.** `ChainDates` is part of the trust manager, so every handshake of a host, a command or the Java client checks the whole chain's dates.
An open connection ends at the chain's earliest expiry. Between authorities of one name the signature decides, since a new key under an old name must not prolong what the old key signed.

**Cost.** A host whose own authority has expired does not start. Its peers would refuse it.

**Test.** `TrustTest.aCertificateIsNotTrustedOnceItsAuthorityHasExpired`.
