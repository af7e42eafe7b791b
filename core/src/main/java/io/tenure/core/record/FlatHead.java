package io.tenure.core.record;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.tenure.core.wire.Head;
import java.io.IOException;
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
    try {
      return parse(stored.newCodedInput());
    } catch (IOException e) {
      throw new IllegalStateException("a record passed its checksum but does not parse", e);
    }
  }

  private static @Nullable FlatHead parse(CodedInputStream in) throws IOException {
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
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      switch (tag) {
        case Head.KIND_FIELD_NUMBER << TAG_BITS -> kind = in.readEnum();
        case Head.GENERATION_FIELD_NUMBER << TAG_BITS -> generation = in.readUInt64();
        case Head.GRANT_FIELD_NUMBER << TAG_BITS -> grant = in.readUInt32();
        case Head.VERSION_FIELD_NUMBER << TAG_BITS -> version = in.readUInt64();
        case Head.SESSION_FIELD_NUMBER << TAG_BITS -> session = in.readUInt64();
        case Head.REQUEST_FIELD_NUMBER << TAG_BITS -> request = in.readUInt64();
        case Head.OWNED_FIELD_NUMBER << TAG_BITS -> owned = in.readBool();
        case Head.CREATED_FIELD_NUMBER << TAG_BITS -> created = in.readBool();
        case Head.LIST_FIELD_NUMBER << TAG_BITS -> list = in.readUInt32();
        case Head.SEQUENCE_FIELD_NUMBER << TAG_BITS -> sequence = in.readUInt64();
        case STAMP_TAG -> stamp = in.readBytes();
        case Head.HINTED_FIELD_NUMBER << TAG_BITS -> hinted = in.readBool();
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
    var bytes = new byte[MOST_BYTES_BESIDE_STAMP + stamp.size()];
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    try {
      write(out, Head.KIND_FIELD_NUMBER, Head.Kind.HELD_VALUE);
      write(out, Head.GENERATION_FIELD_NUMBER, ownership.generation());
      write(out, Head.GRANT_FIELD_NUMBER, ownership.grant());
      write(out, Head.VERSION_FIELD_NUMBER, ownership.version());
      write(out, Head.SESSION_FIELD_NUMBER, ownership.session());
      write(out, Head.REQUEST_FIELD_NUMBER, ownership.request());
      write(out, Head.OWNED_FIELD_NUMBER, ownership.owned() ? 1 : 0);
      write(out, Head.CREATED_FIELD_NUMBER, ownership.created() ? 1 : 0);
      write(out, Head.LIST_FIELD_NUMBER, list);
      write(out, Head.SEQUENCE_FIELD_NUMBER, sequence);
      if (!stamp.isEmpty()) {
        out.writeBytes(Head.STAMP_FIELD_NUMBER, stamp);
      }
      write(out, Head.HINTED_FIELD_NUMBER, hinted ? 1 : 0);
    } catch (IOException e) {
      throw new IllegalStateException("a head is larger than its fields allow", e);
    }
    return UnsafeByteOperations.unsafeWrap(bytes, 0, out.getTotalBytesWritten());
  }

  private static void write(CodedOutputStream out, int field, long value) throws IOException {
    if (value != 0) {
      out.writeUInt64(field, value);
    }
  }
}
