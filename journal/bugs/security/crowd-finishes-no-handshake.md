# A crowd from many addresses finished no handshake

**Found by** a tester, a model, from a report of the same in Valkey.

**How it showed.** 1,000 game servers, each with its own address, dialled a host of one core over TLS within 2 s. After 45 s and 5,000 dials none had a session, in three runs of three. From one address all had one in 20 s.

**Cause.** [The fair queue](handshakes-are-unlimited.md) ranked steps, and not handshakes. A caller owes for its first step, so everybody who had had none went ahead of it. Only a finished handshake is refunded, so the bucket emptied too, and all timed out together.

**Fix.** One order over all steps that wait: the host's own dials, then handshakes that have begun, then the address that owes least. All 1,000 now have a session after 20 s and 1,596 dials, as from one address (one run).

The last key is age. In a plain queue that is longer than the callers' patience, each is served just before it hangs up, and again none finishes. So those that have waited under half a second go first, in their order, and then the latest of the rest. Serving the latest always would let a few strangers who redial at once starve their neighbours. That key is from reasoning, and was not timed by itself; the tester's trial without it took 18 s for the 1,000.

A stranger gains nothing by the first rule: it has a later step only after a first one, and both are charged.

**Test.** `HandshakesTest.aCrowdFromManyAddressesAllGetsIn`.
