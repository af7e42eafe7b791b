# A call went round its primary by a host of the silent rack

**Found by** a model that [traced a lost rack](../../lost-rack.md) on real hosts.

**How it showed.** Six hosts lost one. All shards were served after about 0.5 s, and a few calls took 1.1 to 1.4 s.

**Cause.** Every third try goes by a random host, and so does any call whose primary is out of reach or outside the client's circle. A silent host stays in the routes until it is down, 1.3 s after it fell silent, and a call by it waited until then.

**Fix.** The routes already tell: such a host has just lost all its shards. For 5 s the Java and native clients pass nothing by it while another will do, and they repeat at once what it was passing on.

| Other ways | Against |
|---|---|
| Go round only by hosts that lead a shard | With few shards, all of those may be cut off, and a session would try no other |
| Ping eight hosts at each such change, as after a silence | 50,000 clients would do so together, in the failover |

**Cost.** A call that a slow host was passing on is sent twice when that host is set aside. The Python example goes round only a primary that does not answer, and is unchanged.

**Tests.** `RoutePushTest.callsThatGoRoundTheirPrimaryLeaveASilentHostAsSoonAsItsShardsDo`, and `Conformance.sendsNoCallByAHostThatHasJustLostAllItsShards`, which was seen to fail for Java only.
