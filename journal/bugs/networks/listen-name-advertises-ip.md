# A host that listened on a name advertised its IP address

**Found by** the clients tester, a model. Over TLS, clients could then reach only their seeds, and lost every object when those stopped.

**Cause.** With no `--advertise`, the host gave out its socket's address, but checked its certificate against the name. `--http` had the same fault.

**Fix.** A host gives out the name if its certificate is for that and not for the IP address.

**Tried.** Always giving out the name was a bug of its own, `listen-name-voids-ip-rules`, which the tester of this fix, a model, found. The `ip` tag comes from the advertised address, so
a plain upgrade stopped every save under `ip = SUBNET`, and voided `ip != X`. It was never released.

**Cost.** Such a name must resolve wherever the host is reached from, and is its `ip` tag. The changelog has the step for those with `ip` rules.

**Test.** `AdvertisingTest`.
