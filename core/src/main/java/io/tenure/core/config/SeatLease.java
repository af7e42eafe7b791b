package io.tenure.core.config;

/** When a cluster's standing ends, on this host's clock. It is for one joining and no later one. */
final class SeatLease {
  private int seat;
  private long endNanos;

  /** 0 if there has been no standing. */
  int seat() {
    return seat;
  }

  void extend(int seat, long endNanos) {
    if (seat > this.seat || (seat == this.seat && endNanos - this.endNanos > 0)) {
      this.seat = seat;
      this.endNanos = endNanos;
    }
  }

  long leftNanos(int seat, long nowNanos) {
    return seat != 0 && seat == this.seat ? Math.max(0, endNanos - nowNanos) : 0;
  }

  /** Negative while it lasts. */
  long overForNanos(long nowNanos) {
    return nowNanos - endNanos;
  }

  /** How long until the standing will have been over for that long. */
  long leftWithGraceNanos(long graceNanos, long nowNanos) {
    return seat == 0 ? 0 : Math.max(0, endNanos - nowNanos + graceNanos);
  }
}
