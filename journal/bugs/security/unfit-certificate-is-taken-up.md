# A host took up a certificate that did not name it

**Found by** the clients tester, a model, from an earlier lead. The host stayed healthy, and game servers lost their sessions as they reconnected.

**Cause.** The file was loaded first, and its names were checked afterwards, with only a warning. From then on every client's handshake failed.

**Fix.** `CertificateFile` is opened with the holder's demand, which every reading must meet before it is put to use. It costs nothing.

**Test.** `TrustTest.aRenewalForAnotherAddressIsNeverPutToUse`.
