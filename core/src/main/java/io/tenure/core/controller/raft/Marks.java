package io.tenure.core.controller.raft;

import io.tenure.core.wire.ControlMark;
import java.util.Comparator;

/** The order of log entries: of two logs, the one that ends later has all that was committed. */
public final class Marks {
  public static final Comparator<ControlMark> ORDER =
      Comparator.comparingLong(ControlMark::getEra)
          .thenComparingInt(ControlMark::getTerm)
          .thenComparingLong(ControlMark::getIndex);

  private Marks() {}

  public static ControlMark of(long era, int term, long index) {
    return ControlMark.newBuilder().setEra(era).setTerm(term).setIndex(index).build();
  }

  public static boolean before(ControlMark one, ControlMark other) {
    return ORDER.compare(one, other) < 0;
  }

  public static ControlMark later(ControlMark one, ControlMark other) {
    return before(one, other) ? other : one;
  }
}
