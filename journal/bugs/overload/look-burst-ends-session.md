# A burst of looks cost a game server all its objects

A model tester looked at 65 objects of 1 MB over a link of 5 MB/s. The server lost its 50 players, in Java and C++.

**Cause.** Renewals take a second connection only while a bulky call is open. The list of such calls lacked looks and inboxes.

**Fix.** `Link` lists the calls with small answers instead, so a new kind of call is safe by default.

**Cost.** A client that looks or posts may open that second connection.

**Tests.** `BurstTest`, and `Hosts.RenewalsDoNotQueueBehindLooksPostsOrInboxes`.
