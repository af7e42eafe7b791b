# One poster could make others' new posts `TOO_OLD`

**Found by** a model tester's reading of 0.4.0, and then shown in the simulator.

**How it showed.** After 2,049 posts that were dated four minutes ahead, a receiver refused every honest post for four minutes. As many that were dated now did that to an order of a second before.

**Cause.** A receiver forgot its oldest key whenever it had too many, however recent that key was, and must refuse all that is no newer.

**Fix.** It keeps up to 4,096 keys of the last 15 s by its own clock, which is how long a client repeats a call. Refusing posts past that [did more harm](steady-posts-end-unsettled.md).
Keys that are dated ahead push no others out, and get half of that room. The clock decides only what is kept, so a wrong one still delivers nothing twice.

| Not taken | Why |
|---|---|
| A fence for each certificate | A repeat may come from any process, so one under another name would be delivered again |
| Refuse every post that is dated ahead | The manual allows five minutes |
| Keep all keys for ten minutes | A receiver could take seven posts a second |

**Cost.** A poster can still hold up others' posts, as it always could by filling the inbox. The keys can take 72 KiB of an envelope, which 0.4.0 accepts.

**What is left** is [`flood-ages-posts`](flood-ages-posts.md).

**Test.** `PostFloodTest`.
