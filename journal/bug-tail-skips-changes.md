# A consumer that died lost the lines in its pipe

**Found by** a review.

**Cause.** `--cursor` is saved once lines are written. The tail cannot know which were handled.

**Fix.** The last line from each file carries a `cursor`. The consumer stores it with its own work, and gives it back with `--after`.

**Test.** `SoundnessTest.aConsumerGoesOnFromTheLastLineThatItHandled`.

**Not taken.** Waiting until the pipe is empty leaves the consumer's own buffer. A new kind of line would break readers.

**Open.** A pipeline that keeps `--cursor` is as it was.
