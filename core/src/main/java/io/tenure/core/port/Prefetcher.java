package io.tenure.core.port;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Brings what a batch is about to need into the processor's cache. It changes no outcome.
 *
 * <p>A call follows dozens of references, and under load most of them lead out of the cache. A
 * short loop that takes the same step for many calls waits for a dozen at once. So each step is a
 * plain loop that reads one reference further than the last, and does not branch on what it reads.
 * With a lambda for its body it took three times as long.
 */
public final class Prefetcher {
  /** Few enough that what is fetched for the first is still there when its turn comes. */
  private static final int GROUP = 64;

  /** Fewer have too few waits to share. */
  private static final int LEAST = 4;

  /** Keeps the compiler from dropping the reads. */
  @SuppressWarnings("UnusedVariable")
  private long sum;

  /** Does the work for each item in order, prefetching a group at a time. */
  public static <T> void inGroups(List<T> items, Consumer<List<T>> prefetch, Consumer<T> work) {
    for (int index = 0; index < items.size(); index++) {
      if (index % GROUP == 0 && items.size() - index >= LEAST) {
        prefetch.accept(
            new ArrayList<>(items.subList(index, Math.min(items.size(), index + GROUP))));
      }
      work.accept(items.get(index));
    }
  }

  public void read(long value) {
    sum += value;
  }
}
