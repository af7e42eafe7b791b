package io.tenure.core.rpc;

import java.util.LinkedHashMap;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Lets each request be served once at most. A refusal says that nothing was done, which would be
 * untrue if a repeat of the same packet could still do it.
 */
final class ServedCalls {
  /** A request overtaken by more than this many of its sender's is dropped, as if lost. */
  private static final int WINDOW = 32;

  private static final int MAX_SENDERS = 8_192;

  /** The highest call ids served, by the sender's incarnation; the sender heard last comes last. */
  private final LinkedHashMap<Long, NavigableSet<Long>> served =
      new LinkedHashMap<>(16, 0.75f, true);

  /** A sender's ids rise. */
  boolean isFirst(long incarnation, long call) {
    NavigableSet<Long> latest = served.computeIfAbsent(incarnation, _ -> new TreeSet<>());
    if (served.size() > MAX_SENDERS) {
      served.pollFirstEntry();
    }
    if (!latest.add(call)) {
      return false;
    }
    return latest.size() <= WINDOW || latest.removeFirst() != call;
  }
}
