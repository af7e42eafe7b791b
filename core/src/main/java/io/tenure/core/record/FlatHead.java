package io.tenure.core.record;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.tenure.core.wire.Head;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Head} of a plain object, read from its bytes and written to the same bytes with no
 * message built. An object is plain if its head has no other field than these. So any field that is
 * added to a head sends its record the full way.
 */
record FlatHead(Ownership ownership, int list, long sequence, ByteString stamp, boolean hinted) {
  private static final int TAG_BITS = 3;
  private static final int STAMP_TAG =
      Head.STAMP_FIELD_NUMBER << TAG_BITS | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  /** Eleven numbers with their tags, and the stamp's tag and length. */
  private static final int MOST_BYTES_BESIDE_STAMP = 83;

  /** Null unless the head is that of a plain object. */
  static @Nullable FlatHead parse(ByteString stored) {
    var in = new Fields(stored.toByteArray());
    int kind = 0;
    long generation = 0;
    int grant = 0;
    long version = 0;
    long session = 0;
    long request = 0;
    boolean owned = false;
    boolean created = false;
    int list = 0;
    long sequence = 0;
    ByteString stamp = ByteString.EMPTY;
    boolean hinted = false;
    while (in.at < in.bytes.length) {
      switch ((int) in.read()) {
        case Head.KIND_FIELD_NUMBER << TAG_BITS -> kind = (int) in.read();
        case Head.GENERATION_FIELD_NUMBER << TAG_BITS -> generation = in.read();
        case Head.GRANT_FIELD_NUMBER << TAG_BITS -> grant = (int) in.read();
        case Head.VERSION_FIELD_NUMBER << TAG_BITS -> version = in.read();
        case Head.SESSION_FIELD_NUMBER << TAG_BITS -> session = in.read();
        case Head.REQUEST_FIELD_NUMBER << TAG_BITS -> request = in.read();
        case Head.OWNED_FIELD_NUMBER << TAG_BITS -> owned = in.read() != 0;
        case Head.CREATED_FIELD_NUMBER << TAG_BITS -> created = in.read() != 0;
        case Head.LIST_FIELD_NUMBER << TAG_BITS -> list = (int) in.read();
        case Head.SEQUENCE_FIELD_NUMBER << TAG_BITS -> sequence = in.read();
        case STAMP_TAG -> stamp = in.readBytes();
        case Head.HINTED_FIELD_NUMBER << TAG_BITS -> hinted = in.read() != 0;
        default -> {
          return null;
        }
      }
    }
    var ownership = new Ownership(generation, grant, version, session, request, owned, created);
    return kind == Head.Kind.HELD_VALUE
        ? new FlatHead(ownership, list, sequence, stamp, hinted)
        : null;
  }

  ByteString toByteString() {
    var out = new Fields(new byte[MOST_BYTES_BESIDE_STAMP + stamp.size()]);
    out.write(Head.KIND_FIELD_NUMBER, Head.Kind.HELD_VALUE);
    out.write(Head.GENERATION_FIELD_NUMBER, ownership.generation());
    out.write(Head.GRANT_FIELD_NUMBER, ownership.grant());
    out.write(Head.VERSION_FIELD_NUMBER, ownership.version());
    out.write(Head.SESSION_FIELD_NUMBER, ownership.session());
    out.write(Head.REQUEST_FIELD_NUMBER, ownership.request());
    out.write(Head.OWNED_FIELD_NUMBER, ownership.owned() ? 1 : 0);
    out.write(Head.CREATED_FIELD_NUMBER, ownership.created() ? 1 : 0);
    out.write(Head.LIST_FIELD_NUMBER, list);
    out.write(Head.SEQUENCE_FIELD_NUMBER, sequence);
    if (!stamp.isEmpty()) {
      out.write(STAMP_TAG);
      out.write(stamp.size());
      stamp.copyTo(out.bytes, out.at);
      out.at += stamp.size();
    }
    out.write(Head.HINTED_FIELD_NUMBER, hinted ? 1 : 0);
    return UnsafeByteOperations.unsafeWrap(out.bytes, 0, out.at);
  }

  /** A cursor over varints. Protobuf's own streams cost more than all the rest of a head. */
  private static final class Fields {
    final byte[] bytes;
    int at;

    Fields(byte[] bytes) {
      this.bytes = bytes;
    }

    long read() {
      long value = 0;
      for (int shift = 0; ; shift += 7) {
        byte next = bytes[at++];
        value |= (long) (next & 0x7f) << shift;
        if (next >= 0) {
          return value;
        }
      }
    }

    ByteString readBytes() {
      int length = (int) read();
      at += length;
      return UnsafeByteOperations.unsafeWrap(bytes, at - length, length);
    }

    void write(int field, long value) {
      if (value != 0) {
        write(field << TAG_BITS);
        write(value);
      }
    }

    void write(long value) {
      for (; value >>> 7 != 0; value >>>= 7) {
        bytes[at++] = (byte) (value | 0x80);
      }
      bytes[at++] = (byte) value;
    }
  }
}
