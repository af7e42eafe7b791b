package io.tenure.archive.files;

import java.io.IOException;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Changes in {@link Change#ORDER}, one at a time. It holds nothing that must be closed. */
public interface Changes {
  /** Null at the end. */
  @Nullable Change next() throws IOException;

  static Changes sorted(List<Change> all) {
    Iterator<Change> each = all.stream().sorted(Change.ORDER).iterator();
    return () -> each.hasNext() ? each.next() : null;
  }

  /** Of a change and its repeats, it gives only the one that came first. */
  static Changes merged(List<Changes> sources) throws IOException {
    record Front(Change change, Changes rest) {}
    var fronts =
        new PriorityQueue<>(
            Comparator.comparing(Front::change, Change.ORDER.thenComparingLong(Change::batch)));
    for (Changes source : sources) {
      Change first = source.next();
      if (first != null) {
        fronts.add(new Front(first, source));
      }
    }
    return () -> {
      Front least = fronts.peek();
      while (least != null
          && !fronts.isEmpty()
          && Change.ORDER.compare(fronts.element().change(), least.change()) == 0) {
        Changes rest = fronts.remove().rest();
        Change next = rest.next();
        if (next != null) {
          fronts.add(new Front(next, rest));
        }
      }
      return least == null ? null : least.change();
    };
  }

  default Changes where(Predicate<Change> wanted) {
    return () -> {
      Change next = next();
      while (next != null && !wanted.test(next)) {
        next = next();
      }
      return next;
    };
  }

  default void forEach(Consumer<Change> each) throws IOException {
    for (Change next = next(); next != null; next = next()) {
      each.accept(next);
    }
  }
}
