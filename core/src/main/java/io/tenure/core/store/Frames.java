package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.wire.ShardEntry;
import java.nio.ByteBuffer;

/**
 * An entry as the bytes that a primary makes once, for its backups and for every member's log. It
 * is the log's own frame, with zeros in the fields that each log fills in.
 */
public final class Frames {
  private Frames() {}

  public static int bytes(int keyBytes, int headBytes, int bodyBytes) {
    return FrameCodec.HEADER_BYTES + keyBytes + headBytes + bodyBytes;
  }

  public static int bytes(ShardEntry entry) {
    return FrameCodec.bytes(entry);
  }

  /** Writes at the buffer's position, and moves it on. */
  public static void put(
      ByteBuffer out,
      long shard,
      long position,
      ShardEntry.Kind kind,
      ByteString key,
      ByteString head,
      ByteString body) {
    int at = out.position();
    FrameCodec.begin(out, Frame.Op.APPEND, kind.getNumber(), shard, position, key, head, body);
    FrameCodec.place(out, at, 0, 0, 0);
  }

  /** The same. It keeps {@code body_lost}. */
  public static void put(ByteBuffer out, long shard, ShardEntry entry) {
    FrameCodec.encode(new Frame(Frame.Op.APPEND, shard, 0, 0, entry, entry.getBodyLost()), 0, out);
  }

  /** Whether all of such a frame is here, unharmed. The methods below need that. */
  public static boolean isSound(ByteBuffer in, int at) {
    return FrameCodec.startsAt(in, at, 0)
        && FrameCodec.isPlainEntry(in, at)
        && FrameCodec.hasSoundBody(in, at);
  }

  public static int bytesAt(ByteBuffer in, int at) {
    return FrameCodec.bytesAt(in, at);
  }

  public static long shard(ByteBuffer in, int at) {
    return FrameCodec.replica(in, at);
  }

  public static long position(ByteBuffer in, int at) {
    return FrameCodec.position(in, at);
  }

  public static ShardEntry.Kind kind(ByteBuffer in, int at) {
    return FrameCodec.kind(in, at);
  }

  public static boolean bodyLost(ByteBuffer in, int at) {
    return FrameCodec.bodyLost(in, at);
  }

  public static int bodyBytes(ByteBuffer in, int at) {
    return FrameCodec.bodyBytes(in, at);
  }

  /** A copy, as are the rest. */
  public static ByteString key(ByteBuffer in, int at) {
    return FrameCodec.key(in, at);
  }

  public static ByteString head(ByteBuffer in, int at) {
    return FrameCodec.head(in, at);
  }

  public static ShardEntry entry(ByteBuffer in, int at) {
    ShardEntry entry = FrameCodec.decode(in, at, FrameCodec.uncheckedBody(in, at)).entry();
    return bodyLost(in, at) ? entry.toBuilder().setBodyLost(true).build() : entry;
  }
}
