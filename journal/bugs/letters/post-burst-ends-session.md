# A burst of posts cost a native client all its objects

A model tester made 4,000 posts of 16 kB from C++, over a link of 5 MB/s. The server lost its 50 players.

**Cause.** `Outgoing::state_bytes` left posts out, so they passed the window of uploads and stood ahead of the renewals.

**Fix.** It counts them, and so posts wait in the window as writes do. [Looks](../overload/look-burst-ends-session.md) had the same kind of fault.

**Test.** `Hosts.RenewalsDoNotQueueBehindLooksPostsOrInboxes`.
