# Two containers that share a cache folder break each other's lock

**Open, with no test.** Found by the tester of the input fixes, a model, twice of two. One host exited 1, and no cache was made.

**Cause.** It comes of [breaking a lock that names the waiting process](bug-launcher-lock-own-pid.md): in two containers, two live processes have one id.

No fix has been tried; going by the lock's age alone should do. The earlier one stays, as its bug kept a host from ever starting.
