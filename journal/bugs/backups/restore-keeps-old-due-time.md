# A restore gave a part of an atomic write its new state and its old due time

**Found by** a tester, a model, in the record of calls on real hosts. `audit/run due-restores` then showed it in 30 of 72 atomic parts, and in none of 18 plain writes.

**Cause.** A backup can catch an atomic write that is decided while another of its objects still has its part set aside. The restore finishes such a part itself, in the command's `Settlement`, and so does an import. That rule is written twice: the hosts' `Draft.applyPrepared` had learnt of due times, and this copy had not. An escrow could so have fallen due at the wrong time, or never.

**Fix.** The command takes the part's due time too. The two copies remain, since one works on a locked record and the other on a line of a file.

**Tests.** `SettlementTest`, and `audit/run due-restores`.
