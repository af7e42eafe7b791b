# A burst of small saves held renewals up, and every object was lost

**Found by** the clients tester, a model. 1,000 states of 60,000 bytes over 5 MB/s ended the session each time.

**Cause.** Only states from 64 KiB up waited in the client. Smaller ones filled the socket, with renewals behind them.

**Fix.** While a host has a call that carries a state or may be answered with one, the session's own calls take a second connection. Every state counts against the window of 4 MiB, the small ones going first. Python always renews on connections of its own.

**Cost.** One more connection for a busy client, dropped 30 to 60 s after its last use.

**Tests.** `BurstTest`.
