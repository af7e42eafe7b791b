package io.tenure.core.rpc;

import java.util.Arrays;
import java.util.LinkedHashMap;

/**
 * Lets each request be served once at most. A refusal says that nothing was done, which would be
 * untrue if a repeat of the same packet could still do it.
 */
final class ServedCalls {
  /** A request overtaken by more than this many of its sender's is dropped, as if lost. */
  private static final int WINDOW = 32;

  private static final int MAX_SENDERS = 8_192;

  /** By the sender's incarnation; the sender heard last comes last. */
  private final LinkedHashMap<Long, Window> served = new LinkedHashMap<>(16, 0.75f, true);

  /** The highest call ids served of one sender, rising. */
  private static final class Window {
    final long[] ids = new long[WINDOW];

    boolean add(long call) {
      int found = call > ids[WINDOW - 1] ? -WINDOW - 1 : Arrays.binarySearch(ids, call);
      int below = -found - 1;
      if (below <= 0) {
        return false;
      }
      System.arraycopy(ids, 1, ids, 0, below - 1);
      ids[below - 1] = call;
      return true;
    }
  }

  /** A sender's ids are positive, and rise. */
  boolean isFirst(long incarnation, long call) {
    Window latest = served.computeIfAbsent(incarnation, _ -> new Window());
    if (served.size() > MAX_SENDERS) {
      served.pollFirstEntry();
    }
    return latest.add(call);
  }
}
