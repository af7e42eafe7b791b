package io.tenure.core.store;

import io.tenure.core.store.KeyHash.Digest;
import io.tenure.core.wire.ShardEntry;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.List;
import java.util.function.IntPredicate;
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
  void apply(EntryPool pool, int entry) {
    int number = rows.find(pool.high(entry), pool.low(entry));
    ShardEntry.Kind kind = pool.kind(entry);
    long address = pool.address(entry);
    long bodyAt = Row.NONE;
    int bodyBytes = 0;
    if (kind == ShardEntry.Kind.PUT) {
      bodyAt = pool.bodyLost(entry) ? Row.LOST : address;
      bodyBytes = pool.bytes(entry);
    } else if (kind == ShardEntry.Kind.HEAD && number == RowTable.ABSENT) {
      bodyAt = Row.LOST;
    } else if (kind == ShardEntry.Kind.HEAD) {
      bodyAt = rows.bodyAt(number) == Row.NONE ? Row.LOST : rows.bodyAt(number);
      bodyBytes = rows.bodyBytes(number);
    }
    put(
        number == RowTable.ABSENT ? add(pool.high(entry), pool.low(entry)) : number,
        pool.position(entry),
        address,
        bodyAt,
        pool.frontBytes(entry),
        bodyBytes);
  }

  /** Only to be read. */
  RowTable table() {
    return rows;
  }

  void put(Row row) {
    int number = rows.find(row.key());
    put(
        number == RowTable.ABSENT ? add(row.key().high(), row.key().low()) : number,
        row.position(),
        row.headAt(),
        row.bodyAt(),
        row.headBytes(),
        row.bodyBytes());
  }

  /** As a tombstone that takes no room. */
  private int add(long high, long low) {
    int number = rows.add(high, low);
    rows.set(number, 0, Row.NONE, Row.NONE, 0, 0);
    tombstones++;
    segments.chargeRows(1);
    return number;
  }

  void put(int number, long position, long headAt, long bodyAt, int headBytes, int bodyBytes) {
    // Damage asks for a compaction, so a compaction that moves what is left of a record must not
    // report it.
    boolean newlyDamaged =
        (headAt == Row.LOST || bodyAt == Row.LOST)
            && (position != rows.position(number)
                || (headAt == Row.LOST) != (rows.headAt(number) == Row.LOST)
                || (bodyAt == Row.LOST) != (rows.bodyAt(number) == Row.LOST));
    if (bodyAt != rows.bodyAt(number) || bodyBytes != rows.bodyBytes(number)) {
      chargeBody(rows.bodyAt(number), -rows.bodyBytes(number));
      chargeBody(bodyAt, bodyBytes);
    }
    count(number, -1);
    rows.set(number, position, headAt, bodyAt, headBytes, bodyBytes);
    count(number, 1);
    if (bodyAt == Row.NONE) {
      tombstoneFloor = Math.min(tombstoneFloor, position);
    }
    if (newlyDamaged) {
      onDamage.run();
    }
  }

  /** The test is given each row's number. */
  void removeIf(IntPredicate unwanted) {
    tombstoneFloor = Long.MAX_VALUE;
    for (int number = rows.size() - 1; number >= 0; number--) {
      if (unwanted.test(number)) {
        remove(number);
      } else if (rows.bodyAt(number) == Row.NONE) {
        tombstoneFloor = Math.min(tombstoneFloor, rows.position(number));
      }
    }
  }

  boolean mayHaveTombstonesThrough(long position) {
    return tombstones > 0 && tombstoneFloor <= position;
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
    chargeBody(rows.bodyAt(number), -rows.bodyBytes(number));
    count(number, -1);
    rows.remove(number);
    segments.chargeRows(-1);
  }

  private void chargeBody(long address, int amount) {
    if (address != Row.NONE) {
      charge(address, amount);
    }
  }

  /** All but the body's bytes, which most changes leave alone. */
  private void count(int number, int sign) {
    long headAt = rows.headAt(number);
    long bodyAt = rows.bodyAt(number);
    if (bodyAt == Row.NONE) {
      tombstones += sign;
    }
    if (headAt != bodyAt) {
      charge(headAt, sign * rows.headBytes(number));
    } else {
      segments.chargeFutureHead(sign * rows.headBytes(number));
    }
    if (headAt == Row.LOST || bodyAt == Row.LOST) {
      damaged += sign;
      segments.damagedRows += sign;
    }
  }

  private void charge(long address, int amount) {
    segments.charge(address, amount);
    bytes += amount;
  }
}
