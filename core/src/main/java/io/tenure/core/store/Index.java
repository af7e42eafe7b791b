package io.tenure.core.store;

import io.tenure.core.store.KeyHash.Digest;
import io.tenure.core.wire.ShardEntry;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One replica's rows. Every change passes here, which keeps the counts and the segments' true. */
final class Index {
  private final RowTable rows = new RowTable();
  private final Segments segments;
  private final Runnable onDamage;
  private long bytes;
  private int tombstones;
  private int damaged;

  /** No tombstone is lower, which spares most calls to forget them a pass over the rows. */
  private long tombstoneFloor = Long.MAX_VALUE;

  Index(Segments segments, Runnable onDamage) {
    this.segments = segments;
    this.onDamage = onDamage;
  }

  /** Rows are numbered as in {@link RowTable}. */
  int size() {
    return rows.size();
  }

  Row get(int number) {
    return rows.get(number);
  }

  @Nullable Row find(Digest key) {
    int number = rows.find(key);
    return number == RowTable.ABSENT ? null : rows.get(number);
  }

  long bytes() {
    return bytes;
  }

  int records() {
    return rows.size() - tombstones;
  }

  /** Makes an entry its record's latest change. A head for no record leaves the body lost. */
  void apply(IndexUpdate change) {
    var key = new Digest(change.high, change.low);
    int number = rows.find(key);
    long address = change.address;
    long bodyAt = Row.NONE;
    int bodyBytes = 0;
    if (change.kind == ShardEntry.Kind.PUT) {
      bodyAt = change.bodyLost ? Row.LOST : address;
      bodyBytes = change.bytes;
    } else if (change.kind == ShardEntry.Kind.HEAD && number == RowTable.ABSENT) {
      bodyAt = Row.LOST;
    } else if (change.kind == ShardEntry.Kind.HEAD) {
      Row old = rows.get(number);
      bodyAt = old.isTombstone() ? Row.LOST : old.bodyAt();
      bodyBytes = old.bodyBytes();
    }
    put(number, new Row(key, change.position, address, bodyAt, change.frontBytes, bodyBytes));
  }

  /** For {@link RowLookahead}. */
  RowTable table() {
    return rows;
  }

  void put(Row row) {
    put(rows.find(row.key()), row);
  }

  private void put(int found, Row row) {
    Row old = found == RowTable.ABSENT ? null : rows.get(found);
    if (old == null) {
      rows.add(row);
      segments.chargeRows(1);
    } else {
      count(old, -1);
      rows.set(found, row);
    }
    count(row, 1);
    if (row.isTombstone()) {
      tombstoneFloor = Math.min(tombstoneFloor, row.position());
    }
    // Damage asks for a compaction, so a compaction that moves what is left of a record must not
    // report it.
    if (row.isDamaged() && (old == null || !row.lacksTheSameAs(old))) {
      onDamage.run();
    }
  }

  void removeThrough(long position) {
    for (int number = rows.size() - 1; number >= 0; number--) {
      if (rows.position(number) <= position) {
        remove(number);
      }
    }
  }

  void removeAt(long position) {
    for (int number = rows.size() - 1; number >= 0; number--) {
      if (rows.position(number) == position) {
        remove(number);
      }
    }
  }

  boolean mayHaveTombstonesThrough(long position) {
    return tombstones > 0 && tombstoneFloor <= position;
  }

  void removeTombstonesThrough(long position) {
    tombstoneFloor = Long.MAX_VALUE;
    for (int number = rows.size() - 1; number >= 0; number--) {
      Row row = rows.get(number);
      if (row.isTombstone() && row.position() <= position) {
        remove(number);
      } else if (row.isTombstone()) {
        tombstoneFloor = Math.min(tombstoneFloor, row.position());
      }
    }
  }

  /** The first {@code limit} rows with positions in {@code (after, through]}, lowest first. */
  List<Row> lowest(long after, long through, int limit) {
    var highestFirst =
        new IntHeapPriorityQueue((a, b) -> Long.compare(rows.position(b), rows.position(a)));
    long ceiling = through;
    for (int number = 0; number < rows.size(); number++) {
      long position = rows.position(number);
      if (position > after && position <= ceiling) {
        highestFirst.enqueue(number);
        if (highestFirst.size() > limit) {
          ceiling = rows.position(highestFirst.dequeueInt());
        }
      }
    }
    var found = new Row[highestFirst.size()];
    for (int i = found.length - 1; i >= 0; i--) {
      found[i] = rows.get(highestFirst.dequeueInt());
    }
    return List.of(found);
  }

  boolean hasDamage() {
    return damaged > 0;
  }

  List<Long> damagedPositions() {
    return hasDamage() ? damagedRows().stream().map(Row::position).sorted().toList() : List.of();
  }

  List<Row> damagedRows() {
    return IntStream.range(0, hasDamage() ? rows.size() : 0)
        .mapToObj(rows::get)
        .filter(Row::isDamaged)
        .toList();
  }

  private void remove(int number) {
    count(rows.get(number), -1);
    rows.remove(number);
    segments.chargeRows(-1);
  }

  private void count(Row row, int sign) {
    if (row.isTombstone()) {
      tombstones += sign;
    } else {
      charge(row.bodyAt(), sign * row.bodyBytes());
    }
    if (!row.isOneFrame()) {
      charge(row.headAt(), sign * row.headBytes());
    } else {
      segments.chargeFutureHead(sign * row.headBytes());
    }
    if (row.isDamaged()) {
      damaged += sign;
    }
  }

  private void charge(long address, int amount) {
    segments.charge(address, amount);
    bytes += amount;
  }
}
