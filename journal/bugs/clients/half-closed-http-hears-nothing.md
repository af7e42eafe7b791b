# An HTTP caller that shut down its sending side heard nothing

**Found by** reading RFC 9112, section 9.6, beside Netty's defaults. Netty closes a connection at the caller's FIN unless told otherwise, so a call as `nc -N` makes it was carried out and never answered.

**Fix.** The connection stays until the last answer has gone. The first attempt lost the last of three pipelined answers: taking up reading again, past the end of the input, makes Netty close the connection too. The second failed over TLS, 80 times of 80: the FIN overtook requests that had come with the end of the handshake, which runs on another thread.

**Cost.** A caller that has gone for good looks the same until a write to it fails, so it keeps its place for as long as its call lasts.

**Test.** `HttpConnectionTest.aCallerThatShutsDownItsSendingSide…`.
