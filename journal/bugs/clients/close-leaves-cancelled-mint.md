# A close left the cancelled mints of an ended session

**Found by** a model tester. After 12 s with no answers the network was back, and the game closed. Java and Python left ten objects of ten, as 0.4.0 does. The native client left none, but the conformance case then caught it too.

| Client | Cause | Fix |
|---|---|---|
| Java | Its close looked only at the present session | The session's keeper lists the objects that are still to be deleted, whichever session minted them |
| Python | The same, and it opened no session once it had begun to close | The client keeps that list, as tasks. While it closes, only they get a session |
| C, C++ and C# | It counted each try at a deletion, but not the second between two | That counts too |

**Cost.** A close with such an object left can take the calls' timeout longer. If no host deletes it in that time, the object stays. Python refuses `activate` and `mint` as soon as it begins to close.

**Tests.** The conformance suite's `doesThatBeforeItQuits`, which every client failed. In `RepeatTest`, `aCloseWaitsForThat` and the two after it.
