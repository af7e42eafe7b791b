package io.tenure.host.lab;

/**
 * The body of {@code POST /v1/lab/slow}: how a lab's host is to be sick from now on.
 *
 * @param lateMs added to all that it sends, to hosts and to clients
 * @param diskMs added to each sync
 * @param stallMs how long it stands still in each {@code everyMs}
 * @param speed the share of its usual speed at which it computes
 */
public record Slowness(long lateMs, long diskMs, long stallMs, long everyMs, double speed) {
  public static final Slowness NONE = new Slowness(0, 0, 0, 1_000, 1);

  private static final long LONGEST_MS = 60_000;

  public Slowness {
    if (lateMs < 0 || diskMs < 0 || Math.max(lateMs, Math.max(diskMs, everyMs)) > LONGEST_MS) {
      throw new IllegalArgumentException("a delay must be from 0 to 60s");
    }
    if (stallMs < 0 || stallMs >= everyMs) {
      throw new IllegalArgumentException("a stall must be shorter than the time between two");
    }
    if (!(speed >= 0.05 && speed <= 1)) {
      throw new IllegalArgumentException("the speed must be from 0.05 to 1");
    }
  }
}
