# Looks that wait for a dark standby crowd out reads

**Open. Found by** a model tester. It came with the fix by which a standby confirms a look at a protected object. That stays, since it prevents a wrong answer.

**How it showed.** A group of two was cut during 50 looks a second at a protected object of 500 kB. Of 128 reads by the owner of an unprotected object of that size, 14 were `OVERLOADED`. Release 0.4.0 refused none.

**Cause,** by reading. `Reception.look` holds the state in the memory that reads share, for the 5.5 s that it waits.

**Not tried.** Give such looks only part of that memory. There is no test yet.
