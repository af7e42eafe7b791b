# One conformance suite, behind a proxy

Hosts refuse a deposed owner's writes, but only the client can stop a game from acting on an object
that it has lost. A client that gets its duties wrong passes every test in which nothing fails.

| Option | Against it |
|---|---|
| A stub host, as in the Java client's own tests | It would show that a client agrees with the stub, and each language would need one |
| A lab's faults alone | They cannot lose one chosen answer, or let a revocation overtake its grant |
| Real hosts behind a proxy that edits answers | Slower: 24 s for the Java client and 27 s for the Python one, on a busy machine |

The third was built. The proxy must also rewrite `routes`, or the client would go round it. A client
takes part through a line protocol of seven commands, so the tests exist once.

## Can it fail?

Six faults were planted in a copy of the Python client: counting the lease from the answer, ignoring
`revoked`, forgetting an earlier `UNKNOWN`, taking an object back when standing returns, a wrong shard,
and a new request number for each repeat of a mint.

The last one passed. The test compared the minted id with that of the lost answer, but a client works
that id out before it asks, so it named the first object after creating two. The test now compares the
requests themselves.

## Whether the cases of 0.4.1 can fail

Twelve new or changed cases were run against Java, C++ and Python clients from which the fix or guard had been taken out. Each failed at its own assertion, in every one of those clients that it applies to.
The exception is the handshake with a revoked host, which Java refused in 0.4.0 too. C# was not run.
