# A host that stopped leaked a buffer for each of its links

**Found by** Netty's leak detector, in CI's logs: `LEAK: ByteBuf.release()`, created in `Link`'s constructor by way of `TcpNetwork.failed`.

**Cause.** A link that fails is replaced at once by one that holds its hello in a pooled buffer, and a timer dials or drops that 50 ms later. Closing the loop fails every
link and cancels every timer, so nobody released those buffers. While the loop runs the timer always does, so only a process that outlives its hosts, as a test's does, lost memory: 8 KiB a link.

**Fix.** The pool of outboxes knows those that have frames and no connection, and discards them once the loop has closed. That covers a dial or look-up that was under way too.

**Cost.** A set entry while a link waits for its connection.

**Test.** `TcpNetworkTest.aHostThatStopsKeepsNoBufferForTheLinksThatItWouldDialNext`.
