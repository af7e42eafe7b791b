# In a lab with TLS, `tenure load` played as an operator

**Found by** reading the hosts' logs after the audit's `repair` had failed. They had 5.9 million lines, one for each claim and write.

**Cause.** With `--dir`, the load took the lab's operator certificate. Since 0.4.1 a host logs each change that an operator asks for, and
answers `OVERLOADED` while its log's queue is half full. So such a run measured the operators' path, and not a game's.

**Fix.** It takes the lab's game server certificate, except with `--import`.

**Cost.** None. Earlier figures of `tenure load --dir` with TLS, from 0.4.1 on, include that logging.

**Test.** `LoadCommandTest.playsAsAGameServerInALabWithTls`.
