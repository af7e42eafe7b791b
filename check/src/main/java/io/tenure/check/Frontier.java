package io.tenure.check;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Finds the greatest of the calls before a moment, quickly enough for one very busy object. */
final class Frontier {
  private final long[] times;
  private final Call[] greatest;

  Frontier(
      List<Call> calls, Predicate<Call> counted, ToLongFunction<Call> time, Comparator<Call> rank) {
    greatest =
        calls.stream().filter(counted).sorted(Comparator.comparingLong(time)).toArray(Call[]::new);
    times = new long[greatest.length];
    for (int i = 0; i < times.length; i++) {
      times[i] = time.applyAsLong(greatest[i]);
      if (i > 0 && rank.compare(greatest[i - 1], greatest[i]) >= 0) {
        greatest[i] = greatest[i - 1];
      }
    }
  }

  @Nullable Call before(long timeUs) {
    int low = 0;
    int high = times.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (times[middle] < timeUs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == 0 ? null : greatest[low - 1];
  }
}
