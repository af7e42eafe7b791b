package io.tenure.core.port;

/**
 * A release of Tenure, as hosts tell each other of it.
 *
 * @param number 10,000 times the major version, plus 100 times the minor, plus the patch. It is
 *     zero for 0.2.0 and earlier, whose hosts say nothing.
 */
public record Release(int number) implements Comparable<Release> {
  public static final Release V0_2 = new Release(0);
  public static final Release V0_3 = new Release(300);
  public static final Release V0_3_1 = new Release(301);
  public static final Release V0_4 = new Release(400);
  public static final Release V0_4_1 = new Release(401);
  public static final Release V0_5 = new Release(500);
  public static final Release V0_5_1 = new Release(501);
  public static final Release CURRENT = V0_5_1;

  /** The oldest release that this one runs beside. Data of every release opens. */
  public static final Release OLDEST_PEER = V0_4_1;

  /** The reverse of {@link #toString}. */
  public static Release parse(String text) {
    int number = 0;
    for (String part : text.split("\\.", 3)) {
      number = 100 * number + Integer.parseInt(part);
    }
    return new Release(number);
  }

  /** That of a request's sender, or the latest that it can be: before 0.5.1 none states it. */
  public static Release stated(int number) {
    return number == 0 ? V0_5 : new Release(number);
  }

  /** Whether a host of this release does no work beside a host of that one. */
  public boolean refuses(Release other) {
    return compareTo(OLDEST_PEER) > 0 && !other.atLeast(OLDEST_PEER);
  }

  /** Tells an operator what to do about hosts or clusters that this release {@link #refuses}. */
  public String refusalOf(String older) {
    return ("%1$s last ran a release before %2$s, and %3$s does not run beside those. Upgrade"
            + " every host to %2$s first, or stop all of them and start them with %3$s")
        .formatted(older, OLDEST_PEER, this);
  }

  public boolean atLeast(Release other) {
    return number >= other.number;
  }

  @Override
  public int compareTo(Release other) {
    return Integer.compare(number, other.number);
  }

  @Override
  public String toString() {
    return number == 0
        ? "0.2.0"
        : "%d.%d.%d".formatted(number / 10_000, number / 100 % 100, number % 100);
  }
}
