# One host's certificate can pose as any host

**Open.** Found by the models that built it, who listed it as a limit. It takes a stolen key: no fault or documented step shows it.

**Cause.** A link checks that the certificate is a host's, and then believes the name in the hello.

**Tried.** [A patch](../experiments/named-links/README.md) compares the hello with the certificate's name, in each form that the pages show. The open test then passes. Two new ones fail:
- A host whose certificate has its machine's name is cut off. The released pages allow any `CN` under one's own authority, and never tie it to the host's name.
- In the simulator, whose links know their true sender, `h3` sent a relayed packet with `h2` on its envelope, and `h1` took it for `h2`'s. So no check of a link is enough. Senders would have to sign what is relayed.

**Not tried.**
- Checking only new certificates that carry a mark would cut nobody off, but leaves the relayed packet.
- Comparing the certificate with the advertised address would break none of them, but stops nothing: hosts may change their addresses, so the thief gives its own.
- With either, a host that lies in its own name can still overwrite the shards that it serves. Only another protocol tolerates that.

A leaked key is ended by [replacing the authority](../docs/security.md#when-a-key-leaks), which needs no restart and [closes its connections](bug-removed-authority-survives.md).

**Test.** `TlsTest.onlyAHostMaySpeakToAHostAsOne` and `TrustTest` hold the bounds: it takes a host's key, and ends with its authority. `TrustTest.aHostCannotSpeakUnderAnothersName` shows the posing, and is expected to fail.
