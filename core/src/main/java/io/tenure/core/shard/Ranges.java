package io.tenure.core.shard;

import io.tenure.core.wire.PositionRange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set of positions.
 *
 * @param list ascending, with no two touching
 */
public record Ranges(List<PositionRange> list) {
  public static final Ranges NONE = new Ranges(List.of());

  /** Nearly all are empty, and the one {@link #NONE} stays in the processor's cache. */
  public static Ranges of(List<PositionRange> list) {
    return list.isEmpty() ? NONE : new Ranges(list);
  }

  static PositionRange range(long after, long through) {
    return PositionRange.newBuilder().setAfter(after).setThrough(through).build();
  }

  public boolean isEmpty() {
    return list.isEmpty();
  }

  boolean contains(long position) {
    for (PositionRange range : list) {
      if (position <= range.getThrough()) {
        return position > range.getAfter();
      }
    }
    return false;
  }

  @Nullable PositionRange first() {
    return list.isEmpty() ? null : list.getFirst();
  }

  /** The highest position; 0 if there is none. */
  long last() {
    return list.isEmpty() ? 0 : list.getLast().getThrough();
  }

  public Ranges plus(PositionRange range) {
    return plus(range.getAfter(), range.getThrough());
  }

  public Ranges plus(long after, long through) {
    if (after >= through) {
      return this;
    }
    var result = new ArrayList<PositionRange>();
    long low = after;
    long high = through;
    int before = 0;
    for (PositionRange range : list) {
      if (range.getThrough() < after) {
        result.add(range);
        before++;
      } else if (range.getAfter() > through) {
        result.add(range);
      } else {
        low = Math.min(low, range.getAfter());
        high = Math.max(high, range.getThrough());
      }
    }
    result.add(before, range(low, high));
    return of(result);
  }

  Ranges minus(long after, long through) {
    if (after >= through) {
      return this;
    }
    var result = new ArrayList<PositionRange>();
    for (PositionRange range : list) {
      if (range.getAfter() < after) {
        result.add(range(range.getAfter(), Math.min(after, range.getThrough())));
      }
      if (range.getThrough() > through) {
        result.add(range(Math.max(through, range.getAfter()), range.getThrough()));
      }
    }
    return of(result);
  }

  public Ranges minus(Ranges other) {
    Ranges result = this;
    for (PositionRange range : other.list) {
      result = result.minus(range.getAfter(), range.getThrough());
    }
    return result;
  }
}
