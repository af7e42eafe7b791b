package io.tenure.core.config.change;

/**
 * The verdict on what a member, a list or a seat may have lost, from least to most. {@link Gone}
 * gives it by shard, and {@code record.MissingRecord} for one id.
 */
public enum Loss {
  /** A record's absence is proof. */
  NOTHING,
  /** An operator has kept older copies after a rebuild, and no standbys make up for them. */
  LATEST_CHANGES,
  /** A record may have been given up as damaged. The shard's others are still there. */
  RECORD,
  /** The shard was given up, or its cluster abandoned. */
  SHARD;

  public boolean isWrittenOff() {
    return compareTo(RECORD) >= 0;
  }

  public Loss max(Loss other) {
    return compareTo(other) >= 0 ? this : other;
  }

  public Loss min(Loss other) {
    return compareTo(other) <= 0 ? this : other;
  }
}
