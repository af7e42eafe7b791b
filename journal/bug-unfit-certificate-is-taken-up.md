# A host took up a certificate that did not name it

**Found by** a tester, a model, as a lead from reading `CertificateWatch.look`; the test below showed it.

**Cause.** The file was loaded first, and its names were checked afterwards, with only a warning. From then on every client's handshake failed.

**Fix.** `CertificateFile` is opened with the holder's demand, which every reading must meet before it is put to use. It costs nothing.

**Test.** `TrustTest.aRenewalForAnotherAddressIsNeverPutToUse`.
