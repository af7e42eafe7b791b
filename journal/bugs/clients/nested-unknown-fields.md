# A 430-byte request broke the links between hosts

**Found by** the libraries tester, a model. Requests with an unknown field 100 groups deep, sent with no session to a host that was not the
primary, broke about 1,900 links in 30 s. A bystander lost 259 of 264 writes.

**Cause.** Protobuf parses 100 levels and keeps unknown fields. A host wrapped the request to pass it on, which made 101, and the
receiver closed the link at the frame that it could not parse. A closed link fails every open call and has its host marked down.

**Fix.** A client's request is parsed without its unknown fields, at every level, so nothing that a client makes up travels or is
stored. A link that cannot parse a packet drops that packet and goes on, which also covers such a request passed on by a host of 0.3.0.
A lower limit on depth was not taken: it would have refused what the wire's rules say is ignored.

**Cost.** None. Hosts of 0.3.0 still close their links at such a packet, until every host is upgraded.

**Tests.** `TcpNetworkTest.aClientsUnknownFieldsGoNoFurther` and `aPacketThatDoesNotParseIsPassedOverAndItsLinkKept`.
