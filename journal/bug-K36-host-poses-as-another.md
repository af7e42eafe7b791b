# One host's certificate can pose as any host

**Open.** Found by the models that built it, who listed it as a limit. It takes a stolen key: no fault or documented step shows it.

**Cause.** A link checks that the certificate is a host's, and then believes the name in the hello.

**Why no fix was kept.** All of this is from reading.
- Comparing the two names would cut off installations that followed the released pages, in the middle of an upgrade. Those name a host's certificate both `eu/h1` and `eu-h1`,
  allow any `CN` under one's own authority, and never tie it to the host's name.
- Comparing the certificate with the advertised address would break none of them, but stops nothing: hosts may change their addresses, so the thief gives its own.
- With either, a host that lies in its own name can still overwrite the shards that it serves. Only another protocol tolerates that.

A leaked key is ended by [replacing the authority](../docs/security.md#when-a-key-leaks), which needs no restart and [closes its connections](bug-removed-authority-survives.md).

**Test.** `TrustTest.aHostCannotSpeakUnderAnothersName`, expected to fail.
