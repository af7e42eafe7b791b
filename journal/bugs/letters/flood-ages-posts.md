# A flood can make another poster's delayed post `TOO_OLD`

**A limit,** since no bounded memory avoids it, and `TOO_OLD` is then the truth. **Found by** a review of [the fix for steady posts](steady-posts-end-unsettled.md).

**How it shows.** A post is `TOO_OLD` if 4,096 later ones reach its receiver first, or 2,048 if as many more are dated ahead. So is a new one, if [a deletion](tombstone-fences-ahead.md) has had to forget a key that is dated ahead.

**Why no bounded memory fixes it.** Let one shop send more keys than the receiver can tell apart, dated over the last seconds. Two such floods then leave the same envelope, and some key is in only one.
A second shop posts that key. After one flood it is a repeat from another process, and after the other it is new. So one of these must go:

| Give up | Outcome |
|---|---|
| Repeats under another certificate, for a fence for each | A fleet with a certificate for each process would deliver twice |
| Any rate of posts, for a bound | Built, and removed: it refused one honest shop at 350 a second. A fleet that shares a certificate looks like a flood |
| The bound on an envelope | Every post searches the keys, and every save rewrites them. A certificate that may only post could then take a host's thread |
| **A post that a flood has overtaken** | Chosen. The manual of 0.4.0 says so too, at 2,048 |

**Tried,** as [a patch](../../../experiments/post-floods/README.md), on three real hosts with TLS. Each row is one run, on four cores of a busy machine.
A shop posted to one receiver for 30 s, and repeated as the manual says. A second certificate meanwhile made 300 posts that were 10 s old. Then a third repeated the shop's first 100.

| The receiver | Orders a second | Orders `TOO_OLD` | Of the 300, `TOO_OLD` | Of the 100, taken again |
|---|---|---|---|---|
| As it is | 350 | 0 | 0 | 0 |
| | 1,000 | 0 | **259** | 0 |
| Forgets no key for 15 s, and refuses a poster past its share | 350 | **258** | 0 | 0 |
| | 1,000 | **11,738** | 0 | 0 |
| The same, for 4 s | 350 | 0 | **241** | 0 |
| | 1,000 | **32** | **260** | 0 |
| Has a fence for each certificate | 350 | 0 | 0 | **100** |
| | 1,000 | 0 | 0 | **100** |
| Has Bloom filters of forgotten keys, in 24 KiB | 350 | 0 | 0 | 0 |
| | 1,000 | 0 | **4** | 0 |
| | 2,000 | 0 | **28** | 0 |

Shares end the bug, but break a fleet that shares one certificate. Fences break the promise of one delivery for each key.

The filter came closest, and passes `aPostThatMoreThanThatHaveOvertakenIsTakenToo`. But it only makes the refusal rarer, and takes posts that the manual says are `TOO_OLD`.
By reading, it has two more faults. A host of 0.4.0 forgets keys without adding them, so their repeats would be delivered again. And with a full inbox, outbox and list of keys, it takes the last of the 448 KiB that a restore allows an envelope.
A list of the forgotten keys' times was not built: 1,000 posts a second cover every millisecond.

**The same goes for keys that are dated ahead.** Release 0.4.0 took any number, and so had to forget some, which [refused every honest post for minutes](poster-makes-posts-too-old.md). Now the poster whose clock is wrong waits instead, once the receiver has 2,048.
On real hosts, a shop that was 10 s ahead posted 350 a second for 45 s, and every call succeeded. One that is further ahead than its calls last gets `UNKNOWN`, and repeats.

**Tests.** In `PostFloodTest`, `aPostThatOver4096HaveOvertaken…` shows the limit, and `evenIfThatTookAFloodOfThem` is expected to fail.
