package io.tenure.core.directory;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Names with small values, in the order of their bytes. Each is stored as how much it shares with
 * the one before, the rest of it, and its value; the last two follow their lengths.
 */
record PackedNames(ByteString bytes) {
  static <V> NavigableMap<ByteString, V> newMap() {
    return new TreeMap<>(ByteString.unsignedLexicographicalComparator());
  }

  static PackedNames of(NavigableMap<ByteString, ByteString> items) {
    var out = new ByteArrayOutputStream();
    ByteString last = ByteString.EMPTY;
    for (var item : items.entrySet()) {
      int shared = sharedBytes(last, item.getKey());
      write(out, shared);
      write(out, item.getKey().substring(shared));
      write(out, item.getValue());
      last = item.getKey();
    }
    return new PackedNames(ByteString.copyFrom(out.toByteArray()));
  }

  static int sharedBytes(ByteString one, ByteString other) {
    int shared = 0;
    while (shared < Math.min(one.size(), other.size())
        && one.byteAt(shared) == other.byteAt(shared)) {
      shared++;
    }
    return shared;
  }

  NavigableMap<ByteString, ByteString> unpack() {
    NavigableMap<ByteString, ByteString> items = newMap();
    for (var cursor = new Cursor(bytes.toByteArray()); cursor.advance(); ) {
      items.put(ByteString.copyFrom(cursor.name, 0, cursor.nameBytes), cursor.value());
    }
    return items;
  }

  @Nullable ByteString get(ByteString name) {
    return find(name.toByteArray(), true);
  }

  /** The value of the last name that is not after this one. */
  @Nullable ByteString floor(ByteString name) {
    return find(name.toByteArray(), false);
  }

  private @Nullable ByteString find(byte[] name, boolean exactly) {
    var cursor = new Cursor(bytes.toByteArray());
    int floorAt = -1;
    while (cursor.advance()) {
      int order = Arrays.compareUnsigned(cursor.name, 0, cursor.nameBytes, name, 0, name.length);
      if (order == 0) {
        return cursor.value();
      }
      if (order > 0) {
        break;
      }
      floorAt = cursor.valueAt;
    }
    cursor.valueAt = floorAt;
    return exactly || floorAt < 0 ? null : cursor.value();
  }

  private static void write(ByteArrayOutputStream out, ByteString field) {
    write(out, field.size());
    out.writeBytes(field.toByteArray());
  }

  private static void write(ByteArrayOutputStream out, int number) {
    for (; number >= 0x80; number >>>= 7) {
      out.write(number | 0x80);
    }
    out.write(number);
  }

  private static final class Cursor {
    private final byte[] packed;
    private byte[] name = new byte[64];
    private int nameBytes;
    private int valueAt;
    private int at;

    Cursor(byte[] packed) {
      this.packed = packed;
    }

    boolean advance() {
      if (at == packed.length) {
        return false;
      }
      int shared = number();
      int rest = number();
      nameBytes = shared + rest;
      name = nameBytes > name.length ? Arrays.copyOf(name, 2 * nameBytes) : name;
      System.arraycopy(packed, at, name, shared, rest);
      at += rest;
      valueAt = at;
      int valueBytes = number();
      at += valueBytes;
      return true;
    }

    /** It leaves the cursor at that value's end. */
    ByteString value() {
      at = valueAt;
      int valueBytes = number();
      at += valueBytes;
      return ByteString.copyFrom(packed, at - valueBytes, valueBytes);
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
}
