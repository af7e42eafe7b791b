package io.tenure.core.record;

import io.tenure.core.shard.Change;
import io.tenure.core.wire.FeedPosition;

/** A served shard's list of the changes that have yet to be archived. */
public interface Feed {
  /** For a change that is about to be committed. */
  FeedPosition next();

  /** That of the last change begun. */
  FeedPosition position();

  /** Told just before a record is replaced or removed. Throws only what the change would meet. */
  void beforeChange(Change.Single change);

  /** Whether a kept change that a sweep has met must stay. */
  boolean needs(Key kept);
}
