# Some calls past a limit are neither `OVERLOADED` nor `TOO_LARGE`

**Open** as `limits-have-other-codes`. **Found by** a review of the manual: the page of limits promises those two codes, and its own rows name three more.

| Limit | Code | Why it stays |
|---|---|---|
| An inbox or outbox | `FULL` | The manual of 0.4.0 names it, so programs test for it. Clients would repeat `OVERLOADED` for 15 s, and then report a post as `UNKNOWN` |
| A host's kept memory | `RULES_UNMET` | The same manual names it, and no repeat helps until an operator acts |
| A grant with no room to be sent, or past a party's 24 MiB | `UNKNOWN` | The grant is made, and `OVERLOADED` says that none was. An HTTP caller would neither repeat nor withdraw it. Release 0.4.0 says `UNKNOWN` there too, on both ports |

Taking the room before the grant would need the state's size, which a host that passes the call on does not know. Releasing the grant again would not undo a creation or an eviction. Neither was built.

**Fixed: one that 0.4.0 lacked.** [A receiver's bound on fresh keys](../letters/poster-makes-posts-too-old.md) was first `FULL`, which ends a call. So a shop that posted over 4,096 orders in 15 s to an inbox with room had them refused.
That bound [is gone](../letters/steady-posts-end-unsettled.md). The one on keys that are dated ahead passes by itself, so the receiver says `OVERLOADED`. A poster sees that as `UNKNOWN`, like every passing failure of a post, and repeats it.

**Test.** In `PostFloodTest`, `oneLetterTooManyIsOverloaded` is expected to fail.
