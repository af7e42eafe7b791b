package io.tenure.sim.model;

/** Whose silence a verdict may pass over. */
enum Rule {
  /** That of a seat which ended before the controller's last known version, or joined later. */
  RELEASE_0_5_0,
  /** Only that of a seat which joined later. It is the obvious fix, and is not enough. */
  NO_KNOWN_VERSION,
  /** Only that of a seat which the shard's own log rules out. */
  FIRST_LINE,
  /** That of any fenced seat, as if the log's mark were wrong every time. */
  SECOND_LINE,
  /** That of a fenced seat which the log rules out. */
  BOTH_LINES,
  /** The same, with the era's generation for all that is kept, and one rule for all candidates. */
  ERA,
  /** 0.5.0 up to any moment at which there is still one object, and then both lines. */
  UPGRADE;

  boolean goesByController() {
    return this == RELEASE_0_5_0 || this == NO_KNOWN_VERSION;
  }

  boolean hasSecondLine() {
    return !goesByController() && this != FIRST_LINE;
  }
}
