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
  public static final Release CURRENT = V0_4;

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
