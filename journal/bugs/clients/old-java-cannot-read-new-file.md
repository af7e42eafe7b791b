# An upgrade step could keep 0.4.0's Java games from starting

**Found by** a model tester. The changelog said to renew every host's certificate, and to revoke the old ones. After 200, a game server's file had 72,651 bytes, which 0.4.0's client refuses.

**Cause.** That client reads 64 KiB at most, and each revocation is a list of its own. 3,000 would pass 0.4.1's limit too.

**Fix.** The step was wrong. It now has Java games upgraded first, and a large fleet replace its authority, which needs no revocations.

**Not taken.** One list for all would be a sixth of the size, and so only move the limit. It could not be appended to, or pruned as certificates expire.

**Test.** None: the limit is in the released client.
