package io.tenure.core.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Names with small values, in the order of their bytes. Each is stored as how much it shares with
 * the one before, the rest of it, and its value; the last two follow their lengths.
 *
 * <p>A keeper may have tens of millions to hand over, so they are cut and merged as they lie.
 */
record PackedNames(ByteString bytes) {
  static final PackedNames NONE = new PackedNames(ByteString.EMPTY);

  static <V> NavigableMap<ByteString, V> newMap() {
    return new TreeMap<>(ByteString.unsignedLexicographicalComparator());
  }

  static PackedNames of(NavigableMap<ByteString, ByteString> items) {
    var out = new Writer();
    items.forEach((name, value) -> out.add(name.toByteArray(), name.size(), value));
    return out.names();
  }

  /** Deals the names into piles, and gives as few runs as keep their order. */
  static List<PackedNames> deal(List<PackedNames> pages, ToIntFunction<String> pileOf) {
    var runs = new ArrayList<Writer>();
    Map<Integer, Writer> open = new HashMap<>();
    for (PackedNames page : pages) {
      for (var cursor = new Cursor(page); cursor.advance(); ) {
        int pile = pileOf.applyAsInt(cursor.text());
        Writer run = open.get(pile);
        if (run == null || !run.endsBefore(cursor.name, cursor.nameBytes)) {
          run = new Writer();
          open.put(pile, run);
          runs.add(run);
        }
        run.add(cursor);
      }
    }
    return runs.stream().map(Writer::names).toList();
  }

  NavigableMap<ByteString, ByteString> unpack() {
    NavigableMap<ByteString, ByteString> items = newMap();
    for (var cursor = new Cursor(this); cursor.advance(); ) {
      items.put(cursor.name(), cursor.value());
    }
    return items;
  }

  int count() {
    int count = 0;
    for (var cursor = new Cursor(this); cursor.advance(); ) {
      count++;
    }
    return count;
  }

  /** There must be one. */
  String firstName() {
    var cursor = new Cursor(this);
    cursor.advance();
    return cursor.text();
  }

  boolean allMatch(BiPredicate<String, ByteString> test) {
    for (var cursor = new Cursor(this); cursor.advance(); ) {
      if (!test.test(cursor.text(), cursor.value())) {
        return false;
      }
    }
    return true;
  }

  @Nullable ByteString get(ByteString name) {
    return find(name.toByteArray(), true);
  }

  /** The value of the last name that is not after this one. */
  @Nullable ByteString floor(ByteString name) {
    return find(name.toByteArray(), false);
  }

  /** The names by the last start that is not after them. One start must be before them all. */
  NavigableMap<ByteString, PackedNames> cutAt(NavigableSet<ByteString> starts) {
    NavigableMap<ByteString, PackedNames> parts = newMap();
    var cursor = new Cursor(this);
    for (boolean more = cursor.advance(); more; ) {
      ByteString start = requireNonNull(starts.floor(cursor.name()));
      ByteString next = starts.higher(start);
      byte[] end = next == null ? null : next.toByteArray();
      var part = new Writer();
      do {
        part.add(cursor);
        more = cursor.advance();
      } while (more && (end == null || cursor.compareTo(end, end.length) < 0));
      parts.put(start, part.names());
    }
    return parts;
  }

  /** The shortest starts of all but the first of so many parts with as many names each. */
  List<ByteString> startsOfParts(int parts) {
    var starts = new ArrayList<ByteString>();
    long count = count();
    var cursor = new Cursor(this);
    for (int at = 0; cursor.advance(); at++) {
      if (at > 0 && at >= count * (starts.size() + 1) / parts) {
        starts.add(cursor.name().substring(0, cursor.sharedBytes + 1));
      }
    }
    return starts;
  }

  /**
   * The names of both.
   *
   * @param merge is given this one's value and the other's, for a name that both have
   */
  PackedNames with(PackedNames other, BinaryOperator<ByteString> merge) {
    var out = new Writer();
    var ours = new Cursor(this);
    var theirs = new Cursor(other);
    boolean hasOurs = ours.advance();
    boolean hasTheirs = theirs.advance();
    while (hasOurs || hasTheirs) {
      int order = !hasTheirs ? -1 : !hasOurs ? 1 : ours.compareTo(theirs.name, theirs.nameBytes);
      if (order == 0) {
        out.add(ours.name, ours.nameBytes, merge.apply(ours.value(), theirs.value()));
      } else {
        out.add(order < 0 ? ours : theirs);
      }
      hasOurs = order <= 0 ? ours.advance() : hasOurs;
      hasTheirs = order >= 0 ? theirs.advance() : hasTheirs;
    }
    return out.names();
  }

  private @Nullable ByteString find(byte[] name, boolean exactly) {
    var cursor = new Cursor(this);
    int floorAt = -1;
    int floorBytes = 0;
    while (cursor.advance()) {
      int order = cursor.compareTo(name, name.length);
      if (order == 0) {
        return cursor.value();
      }
      if (order > 0) {
        break;
      }
      floorAt = cursor.valueAt;
      floorBytes = cursor.valueBytes;
    }
    return exactly || floorAt < 0 ? null : ByteString.copyFrom(cursor.packed, floorAt, floorBytes);
  }

  private static final class Cursor {
    private final byte[] packed;
    private byte[] name = new byte[64];
    private int nameBytes;
    private int sharedBytes;
    private int valueAt;
    private int valueBytes;
    private int at;

    Cursor(PackedNames names) {
      packed = names.bytes.toByteArray();
    }

    boolean advance() {
      if (at == packed.length) {
        return false;
      }
      sharedBytes = number();
      int rest = number();
      nameBytes = sharedBytes + rest;
      name = nameBytes > name.length ? Arrays.copyOf(name, 2 * nameBytes) : name;
      System.arraycopy(packed, at, name, sharedBytes, rest);
      at += rest;
      valueBytes = number();
      valueAt = at;
      at += valueBytes;
      return true;
    }

    int compareTo(byte[] other, int length) {
      return Arrays.compareUnsigned(name, 0, nameBytes, other, 0, length);
    }

    ByteString name() {
      return ByteString.copyFrom(name, 0, nameBytes);
    }

    String text() {
      return new String(name, 0, nameBytes, UTF_8);
    }

    ByteString value() {
      return ByteString.copyFrom(packed, valueAt, valueBytes);
    }

    private int number() {
      int number = 0;
      for (int shift = 0; ; shift += 7) {
        byte next = packed[at++];
        number |= (next & 0x7f) << shift;
        if (next >= 0) {
          return number;
        }
      }
    }
  }

  private static final class Writer {
    private static final int MOST_BYTES_OF_LENGTHS = 15;

    private byte[] packed = new byte[256];
    private byte[] last = new byte[64];
    private int lastBytes;
    private int at;

    boolean endsBefore(byte[] name, int length) {
      return at == 0 || Arrays.compareUnsigned(last, 0, lastBytes, name, 0, length) < 0;
    }

    void add(Cursor from) {
      begin(from.name, from.nameBytes, from.valueBytes);
      System.arraycopy(from.packed, from.valueAt, packed, at, from.valueBytes);
      at += from.valueBytes;
    }

    void add(byte[] name, int length, ByteString value) {
      begin(name, length, value.size());
      value.copyTo(packed, at);
      at += value.size();
    }

    PackedNames names() {
      return new PackedNames(ByteString.copyFrom(packed, 0, at));
    }

    /** Writes all but the value. A name out of order would hide others from every search. */
    private void begin(byte[] name, int length, int valueBytes) {
      if (!endsBefore(name, length)) {
        throw new IllegalArgumentException("Packed names must come in order, and once each");
      }
      int shared = Math.max(0, Arrays.mismatch(last, 0, lastBytes, name, 0, length));
      int rest = length - shared;
      int most = at + rest + valueBytes + MOST_BYTES_OF_LENGTHS;
      packed = most > packed.length ? Arrays.copyOf(packed, 2 * most) : packed;
      last = length > last.length ? Arrays.copyOf(last, 2 * length) : last;
      number(shared);
      number(rest);
      System.arraycopy(name, shared, packed, at, rest);
      at += rest;
      number(valueBytes);
      System.arraycopy(name, shared, last, shared, rest);
      lastBytes = length;
    }

    private void number(int number) {
      for (; number >= 0x80; number >>>= 7) {
        packed[at++] = (byte) (number | 0x80);
      }
      packed[at++] = (byte) number;
    }
  }
}
