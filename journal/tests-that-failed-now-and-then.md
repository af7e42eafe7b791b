# Tests that could fail now and then

The tests with real threads, sockets and processes were read for races, and run many times on a few busy cores.
In the first three cases below the test was wrong. The product is unchanged.

| Test | How it showed | Cause | Now |
|---|---|---|---|
| The console's `has every metric…` | 1 run of 5 on busy cores: h4 was never set aside | Only calls show a host to be slow, and the test's one session ended after 10 s of its 60. On busy cores the verdict took from 2 s to over 30 s. Any sick host also ended the calls | Each round of calls has a new session, and they go on until it is h4 that is sick |
| `SocketTest`, over TLS | 1 run of 12 on one core: "it fell silent" | The client hangs up on a slow handshake and dials again. The stub host took the empty greeting for a failed assertion, which ended its only thread | The stub passes that connection over. A wrong greeting still ends it |
| `ReadBurstTest` | 1 run of 2 on two cores: 128 served, against a bound of 80 | Linux drops a caller that has taken nothing for 10 s, and its room goes to the next. That case took 27 s | The bound of 80 is for each 10 s begun. A usual burst takes 2 to 5 s, so its bound is the same |
| `HandshakesTest`, the strangers' share | No failure, but up to 145 ms of its 250 ms of slack was gone | It counted the kernel's time for waking the threads, which the bucket does not, and which differs between machines | Unchanged. Counting user time alone left 225 ms in 12 runs, but caught a third for a quarter in only 3 runs of 4, so that was undone |

Charging the waking to the next handshake was considered, and not built. A thread that is often woken and seldom gets a step would charge one caller for all of it.
