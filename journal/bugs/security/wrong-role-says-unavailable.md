# Clients reported a forbidden role as `UNAVAILABLE`

A model tester gave a game server a reader's certificate. The message was right, but the code said to repeat.

**Cause.** A host turns such a connection away whole, and the clients kept only the text of that refusal.

**Fix.** If a host has forbidden the connection and none has taken one since, a call that gets no session is `FORBIDDEN`. It still waits for its timeout first, since one misconfigured host must not fail calls that another would serve.

**Test.** The conformance suite's `saysSoIfEveryHostForbidsItsConnection`.
