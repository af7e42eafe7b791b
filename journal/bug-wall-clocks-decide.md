# Wall clocks decide what a moment holds, and whether a post is dated ahead

**Open.** **Found by** a model that read the docs against the promises.

**How it shows.** On real hosts, one cluster's clock was 5 s ahead. A sword was taken from Ann there, and then given to Bob in the other, by two plain saves. The moment just after had it twice.

**Cause.** Only their hosts' times order the plain saves of two objects. Letters and atomic writes have tickets, and are [never split](history.md#a-moment).

**Why the archive cannot mend it.** Take a run in which Ann's save came first, under a clock that was ahead, and one in which Bob's came first, under true clocks. Their files are the same, so a moment that is right for both has both saves or neither.
That holds for any two saves between two pulls. Under steady load such pairs chain back to the last cut, so only a base is sure to be whole.

| Design | Why not |
|---|---|
| A cut every second | It is exact, but every save would wait for the archiver and the farthest cluster |
| Hybrid clocks in the clients | They miss an order that passes between game servers, and all HTTP callers |
| Correcting each host's time by what the archiver sees of it | An error of a round trip remains, a step between pulls is missed, and each cluster's archiver has a clock of its own |
| Refusing a moment while clocks disagree | Small errors pass, and the way back is closed when it is needed |

None was built.

**Posts.** A host's clock can only lengthen the time for which a key is kept, so it makes no post `TOO_OLD`, and it [refuses no repeat](bug-repeated-post-refused.md).
But a host that is over five minutes behind refuses a new post as `INVALID`. It cannot tell that from a post with a wrong date, which would make all later ones too old.

**Tests,** both expected to fail: `SoundnessTest.aMomentHasNoSaveWithoutOne…` and `RepeatedPostTest.norIsANewOne`.
