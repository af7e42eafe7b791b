# The repeat of a delivered post was `LOST`, `NOT_FOUND` or `INVALID`

**Found by** a review, and shown in the simulator and on real hosts.

**How it showed.** A shop that repeats a post from another process got a refusal that reads as "not delivered", and would refund it.

| Cause | Fix |
|---|---|
| The receiver was lost with its keys | `TOO_OLD`, which means that it may have been delivered |
| A minted receiver was deleted, and its tombstone forgotten | The same, for any minted id with no record |
| The first host's clock was over five minutes behind the post's time | The receiver checks the time, once it knows that the post is no repeat. That needs 0.4.1 on every host |

**Not taken.** `UNKNOWN` would have those posts repeated for ever. Keeping the tombstone of each minted object that took a post would fill heaps.

**Cost.** A new post to a lost object or a forgotten id looks the same, and is `TOO_OLD` too. The message says which it is.

**No bug.** `FORBIDDEN` is about the caller, who must not learn what the receiver has. The manual says that it settles nothing.

**Tests.** `LetterTest.theRepeatOfADeliveredPost…` and `RepeatedPostTest`.
