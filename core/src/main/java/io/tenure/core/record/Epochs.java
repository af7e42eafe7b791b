package io.tenure.core.record;

import io.tenure.core.wire.HeadOrBuilder;

/**
 * An epoch is 9 bits of era, 30 of generation count and 24 of grant, below a clear sign bit. Era
 * and count together are the generation.
 */
public final class Epochs {
  private static final int GRANT_BITS = 24;
  private static final int COUNT_BITS = 30;

  public static final int LAST_GRANT = (1 << GRANT_BITS) - 1;

  private Epochs() {}

  public static long of(HeadOrBuilder head) {
    return of(head.getGeneration(), head.getGrant());
  }

  static long of(long generation, int grant) {
    return generation << GRANT_BITS | grant;
  }

  public static long generationOf(long epoch) {
    return epoch >> GRANT_BITS;
  }

  public static int eraOf(long generation) {
    return (int) (generation >> COUNT_BITS);
  }

  /** Above every generation of an earlier era. */
  public static long generationOfEra(int era) {
    return (long) era << COUNT_BITS;
  }
}
