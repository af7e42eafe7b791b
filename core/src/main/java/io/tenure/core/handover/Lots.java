package io.tenure.core.handover;

import static java.util.Objects.requireNonNull;

import io.tenure.core.record.Key;
import io.tenure.core.record.Scanned;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;

/**
 * Records that wait to be done together. Those of a lot are of one list, and so go the same way.
 */
final class Lots {
  /** A small record costs about as much as one of this size. */
  private static final int LEAST_BYTES = 512;

  /** A shard may have records of a thousand lists, whose lots would fill too slowly. */
  private static final int MOST_WAITING = 2_048;

  private record ListId(Key.Kind kind, int subject, int list) {}

  private static final class Lot {
    final List<Scanned> records = new ArrayList<>();
    int bytes;
  }

  private final ToIntFunction<Scanned> bytes;
  private final IntSupplier lotBytes;
  private final Map<ListId, Lot> filling = new LinkedHashMap<>();
  private final ArrayDeque<Lot> full = new ArrayDeque<>(0);
  private int waiting;

  Lots(ToIntFunction<Scanned> bytes, IntSupplier lotBytes) {
    this.lotBytes = lotBytes;
    this.bytes = bytes;
  }

  void add(Scanned record) {
    Key key = record.key();
    var list = new ListId(key.kind(), key.subject(), key.list());
    Lot lot = filling.computeIfAbsent(list, _ -> new Lot());
    lot.records.add(record);
    lot.bytes += Math.max(LEAST_BYTES, bytes.applyAsInt(record));
    waiting++;
    if (lot.bytes >= lotBytes.getAsInt()) {
      full.add(filling.remove(list));
    }
  }

  boolean isEmpty() {
    return waiting == 0;
  }

  /** Whether one should be taken before more records are added. */
  boolean hasFull() {
    return !full.isEmpty() || waiting >= MOST_WAITING;
  }

  /** A full lot, or else the largest. */
  List<Scanned> take() {
    Lot lot = full.isEmpty() ? requireNonNull(filling.remove(largest())) : full.remove();
    waiting -= lot.records.size();
    return lot.records;
  }

  private ListId largest() {
    return Collections.max(
            filling.entrySet(), Comparator.comparingInt(entry -> entry.getValue().records.size()))
        .getKey();
  }
}
