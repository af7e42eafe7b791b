package io.tenure.core.record;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * Where a record lies in its shard.
 *
 * @param subject a seat, or a directory slot
 * @param list the list that the record belongs to; for {@code HOME}, the holder's first
 */
public record Key(Kind kind, int subject, int list, String id) {
  private static final int PREFIX_BYTES = 9;

  /** The code is the key's first byte on disk. A new layout takes new codes. */
  public enum Kind {
    HOME('h'),
    COPY('c'),
    DIRECTORY('d'),
    MARK('m'),
    /** A record as it was at a backup's cut. */
    BEFORE_IMAGE('b'),
    /** A change that was replaced before it was archived. */
    KEPT('k');

    private final byte code;

    Kind(char code) {
      this.code = (byte) code;
    }

    public byte code() {
      return code;
    }

    public static Kind of(byte code) {
      for (Kind kind : values()) {
        if (kind.code == code) {
          return kind;
        }
      }
      throw new IllegalStateException("a record's key has the unknown format " + code);
    }
  }

  public static Key parse(ByteString bytes) {
    ByteBuffer in = bytes.asReadOnlyByteBuffer();
    return new Key(
        Kind.of(in.get()), in.getInt(), in.getInt(), bytes.substring(PREFIX_BYTES).toStringUtf8());
  }

  public ByteString bytes() {
    byte[] name = id.getBytes(StandardCharsets.UTF_8);
    var out = ByteBuffer.allocate(PREFIX_BYTES + name.length);
    out.put(kind.code).putInt(subject).putInt(list).put(name);
    return UnsafeByteOperations.unsafeWrap(out.array());
  }

  /** The id of an object's entry in the directory, which serves all classes. */
  public static String inDirectory(int table, String id) {
    return table + "/" + id;
  }
}
