package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.wire.ShardEntry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A frame's bytes: a fixed header, the key, the head, the body. The body has a checksum of its own,
 * so that a head is read without it, and so that a damaged body still says whose it was.
 *
 * <p>The tag is the segment's random salt plus the frame's offset. It tells a frame from what an
 * earlier use of the file left behind, and from a user's bytes that merely look like one.
 */
final class FrameCodec {
  static final int CHECKSUM = 0;
  static final int TAG = 4;
  private static final int REPLICA = 8;
  private static final int PREVIOUS = 16;
  private static final int COMMITTED = 24;
  private static final int POSITION = 32;
  private static final int BODY_CHECKSUM = 40;
  private static final int BODY_LENGTH = 44;
  static final int HEAD_LENGTH = 48;
  private static final int KEY_LENGTH = 52;
  static final int OP = 54;
  private static final int FLAGS = 55;
  static final int HEADER_BYTES = 56;

  private static final int KIND_MASK = 3;
  private static final int BODY_LOST = 4;

  /** Opens a batch that was written when all before it had synced. */
  private static final int OPENS_BATCH = 8;

  /** The top bits, unless zero, open a batch that was written behind so many unsynced ones. */
  private static final int BEHIND_SHIFT = 4;

  static final int MOST_BEHIND = 15;

  private static final List<Frame.Op> OPS = List.of(Frame.Op.values());

  private FrameCodec() {}

  /** How much of an entry's frame must be read for its key and head. */
  static int frontBytes(ShardEntry entry) {
    return HEADER_BYTES + entry.getKey().size() + entry.getHead().size();
  }

  static int bytes(ShardEntry entry) {
    return frontBytes(entry) + entry.getBody().size();
  }

  /** Writes at the buffer's position, and moves it on. */
  static void encode(Frame frame, int tag, ByteBuffer out) {
    ShardEntry entry = frame.entry();
    if (entry.getKey().size() > Character.MAX_VALUE) {
      throw new IllegalArgumentException("A key of " + entry.getKey().size() + " bytes");
    }
    int at = out.position();
    int front = frontBytes(entry);
    int flags = entry.getKindValue() | (frame.bodyLost() ? BODY_LOST : 0);
    out.position(at + HEADER_BYTES);
    entry.getKey().copyTo(out);
    entry.getHead().copyTo(out);
    entry.getBody().copyTo(out);
    out.putInt(at + TAG, tag)
        .putLong(at + REPLICA, frame.replica())
        .putLong(at + PREVIOUS, frame.previous())
        .putLong(at + COMMITTED, frame.committed())
        .putLong(at + POSITION, entry.getPosition())
        .putInt(at + BODY_CHECKSUM, checksum(out, at + front, entry.getBody().size()))
        .putInt(at + BODY_LENGTH, entry.getBody().size())
        .putInt(at + HEAD_LENGTH, entry.getHead().size())
        .putChar(at + KEY_LENGTH, (char) entry.getKey().size())
        .put(at + OP, (byte) frame.op().code)
        .put(at + FLAGS, (byte) flags);
    seal(out, at);
  }

  /** Marks a batch's first frame with how many batches before it have yet to sync. */
  static void openBatch(ByteBuffer out, int at, int behind) {
    int mark = behind == 0 ? OPENS_BATCH : behind << BEHIND_SHIFT;
    out.put(at + FLAGS, (byte) (out.get(at + FLAGS) | mark));
    seal(out, at);
  }

  /** Undoes {@link #openBatch}, but for the checksum. */
  static void clearBatchMark(ByteBuffer out, int at) {
    out.put(at + FLAGS, (byte) (out.get(at + FLAGS) & (KIND_MASK | BODY_LOST)));
  }

  /** Whether a frame starts here with a sound header, key and head. The methods below need that. */
  static boolean startsAt(ByteBuffer in, int at, int tag) {
    if (in.limit() - at < HEADER_BYTES || in.getInt(at + TAG) != tag) {
      return false;
    }
    long front = frontBytesAt(in, at);
    return front <= in.limit() - at
        && in.getInt(at + CHECKSUM) == checksum(in, at + TAG, (int) front - TAG);
  }

  static int bytesAt(ByteBuffer in, int at) {
    return (int) frontBytesAt(in, at) + in.getInt(at + BODY_LENGTH);
  }

  static boolean opensBatch(ByteBuffer in, int at) {
    return (in.get(at + FLAGS) & OPENS_BATCH) != 0 || batchesBehind(in, at) > 0;
  }

  /** All but so many of the batches before this frame's had synced when it was written. */
  static int batchesBehind(ByteBuffer in, int at) {
    return Byte.toUnsignedInt(in.get(at + FLAGS)) >> BEHIND_SHIFT;
  }

  /** Null unless the buffer holds all of the body, and it passes its checksum. */
  static @Nullable ByteString body(ByteBuffer in, int at) {
    int from = at + (int) frontBytesAt(in, at);
    int length = in.getInt(at + BODY_LENGTH);
    return length <= in.limit() - from
            && in.getInt(at + BODY_CHECKSUM) == checksum(in, from, length)
        ? copy(in, from, length)
        : null;
  }

  /** The frame, given what {@link #body} made of its body. */
  static Frame decode(ByteBuffer in, int at, @Nullable ByteString body) {
    int flags = in.get(at + FLAGS);
    int keyLength = in.getChar(at + KEY_LENGTH);
    int key = at + HEADER_BYTES;
    ShardEntry entry =
        ShardEntry.newBuilder()
            .setPosition(in.getLong(at + POSITION))
            .setKindValue(flags & KIND_MASK)
            .setKey(copy(in, key, keyLength))
            .setHead(copy(in, key + keyLength, in.getInt(at + HEAD_LENGTH)))
            .setBody(body == null ? ByteString.EMPTY : body)
            .build();
    return new Frame(
        op(in.get(at + OP)),
        in.getLong(at + REPLICA),
        in.getLong(at + PREVIOUS),
        in.getLong(at + COMMITTED),
        entry,
        body == null || (flags & BODY_LOST) != 0);
  }

  static int checksum(ByteBuffer in, int from, int length) {
    var crc = new CRC32C();
    crc.update(in.array(), in.arrayOffset() + from, length);
    return (int) crc.getValue();
  }

  private static void seal(ByteBuffer out, int at) {
    out.putInt(at + CHECKSUM, checksum(out, at + TAG, (int) frontBytesAt(out, at) - TAG));
  }

  private static ByteString copy(ByteBuffer in, int from, int length) {
    return ByteString.copyFrom(in.array(), in.arrayOffset() + from, length);
  }

  static long frontBytesAt(ByteBuffer in, int at) {
    return Integer.toUnsignedLong(in.getInt(at + HEAD_LENGTH))
        + in.getChar(at + KEY_LENGTH)
        + HEADER_BYTES;
  }

  private static Frame.Op op(int code) {
    for (Frame.Op op : OPS) {
      if (op.code == code) {
        return op;
      }
    }
    throw new IllegalStateException("The log has a frame of the unknown type " + code);
  }
}
