# One bad sector at the start of the newest segment silently undid that whole segment

Found by the storage tester, a model.

**How it showed.** With the first 512 bytes of the newest segment zeroed on both members, a restart granted version 1 where version 6 had been
acknowledged, under an epoch that had been used. No counter moved.

**Cause.** Both copies of a segment's header share a sector. A file without one was a spare, and nothing else named the newest segment, so the log
seemed to end cleanly in the one before. A missing or shortened file did the same. Only a lone replica kept a commit mark.

**Fix.** Every `Store.sync` writes a mark, and the call that did not is gone. A log that ends below its mark is damaged. The mark also has the newest
segment's file name and header, so this sector is mended and not just noticed.

A mark's roll call named every replica changed in the last two seconds, which is 32 KiB on a busy host. It now names the 240 that changed last,
however long ago, and the log gets a roll call of its own after every 120. An idle host's mark therefore reaches back far enough to spare its quiet replicas.

**Not taken.** Calling a headless file with frames in it damage: a power cut may land any sector but the first. Marking once a second: that leaves
[the last write](K2-last-write-past-parity.md), whose file has the cost.

**Tests.** `shard.BadBlockTest` zeroes, garbles or cuts off each block in turn on all members. `LogEndTest` has the header, and a missing file among 1,000 replicas.
