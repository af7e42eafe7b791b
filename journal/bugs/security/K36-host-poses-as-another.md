# One host's certificate could pose as any host

**Found by** the models that built it, who listed it as a limit. It takes a stolen key.

**Cause.** Three things were believed: the name and address in a link's hello, the sender on a relayed packet's envelope, and any host's answer that had a call's id. Those ids count up.

**Fix.** `certs host CLUSTER/HOST` adds an alternative name that binds the certificate to that host.
- A hello must have that name, and an address of the certificate's, since the link becomes the route to it.
- An answer must come from the address that was called, or from a host whose certificate was shown there, as at a seed.
- A relay with a bound certificate is believed about no other sender. The two ends agree on an X25519 key, signed by their certificates, in the probe with which each bypass begins. Each packet then has an HMAC.

**Tried before.** Comparing the `CN` of every certificate cut off documented installations, whose `CN` may be anything. So older certificates stay unbound, and work as they did.

**Not taken.** A signature on each relayed packet would take a fraction of a millisecond of the shard loop, and so would one on each probe, which overloaded hosts send most.
Demanding the HMAC by the group's release would have a host trust each sender's word on that. The relay's certificate says it with no state.

**Cost.** Nothing on a direct link. With TLS a relayed packet is some 700 bytes longer, and is hashed at both ends. A host refuses a file that is bound to another.
A host of 0.4.0 cannot reach an upgraded one through a neighbour with a bound certificate. With TLS, a seed that is no host's own address is not reached through a neighbour.

**What was left.** An unbound certificate posed as before, and hosts whose certificates share an address could claim each other's. [Both are closed since](../../calls-name-their-host.md).
A host can still lie in its own name, also about the leases and renewals that it gathers for others. Only another protocol tolerates that.

**Tests.** `PosingTest`, and `TrustTest.norIsOneForAnotherHost`.
