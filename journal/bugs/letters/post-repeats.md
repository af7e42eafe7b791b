# A name that was lost twice could take an old post again

**Found by** a review. It was never seen: the chance was one in two million.

**Cause.** The number in the prefix of a new life's keys was drawn at random.

**Fix.** It is the group's id plus the configuration's version. Each loss is written off by a new configuration, so two
lives in one group differ. One that began in another group, or under 0.4.0, keeps the old chance.

**Imports.** An import leaves a lost name alone. In another group or class, a line has the keys of just the posts that
its state has had, so a later post arrives there once. Fencing every imported object was rejected: it would refuse all
posts for five minutes, and give every line of later exports an envelope. Deleted names were [a bug of their own](../backups/export-forgets-posts.md).

**Test.** `PostFenceTest`.
