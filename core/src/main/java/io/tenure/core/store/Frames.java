package io.tenure.core.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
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
 *
 * <p>A primary makes an entry's frame once, for its backups and for every member's log, with zeros
 * in the fields that each log fills in.
 */
public final class Frames {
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

  private Frames() {}

  public static int bytes(int keyBytes, int headBytes, int bodyBytes) {
    return HEADER_BYTES + keyBytes + headBytes + bodyBytes;
  }

  /** Writes an entry at the buffer's position, and moves it on. */
  public static void put(
      ByteBuffer out,
      long shard,
      long position,
      ShardEntry.Kind kind,
      ByteString key,
      ByteString head,
      ByteString body) {
    int at = out.position();
    begin(out, Frame.Op.APPEND, kind.getNumber(), shard, position, key, head, body);
    place(out, at, 0, 0, 0);
  }

  /** The same. It keeps {@code body_lost}. */
  public static void put(ByteBuffer out, long shard, ShardEntry entry) {
    encode(new Frame(Frame.Op.APPEND, shard, 0, 0, entry, entry.getBodyLost()), 0, out);
  }

  /** Whether all of such a frame is here, unharmed. */
  public static boolean isSound(ByteBuffer in, int at) {
    return startsAt(in, at, 0) && isPlainEntry(in, at) && hasSoundBody(in, at);
  }

  public static ShardEntry entry(ByteBuffer in, int at) {
    ShardEntry entry = decode(in, at, uncheckedBody(in, at)).entry();
    return bodyLost(in, at) ? entry.toBuilder().setBodyLost(true).build() : entry;
  }

  /** How much of an entry's frame must be read for its key and head. */
  static int frontBytes(ShardEntry entry) {
    return HEADER_BYTES + entry.getKey().size() + entry.getHead().size();
  }

  public static int bytes(ShardEntry entry) {
    return frontBytes(entry) + entry.getBody().size();
  }

  /** Writes at the buffer's position, and moves it on. */
  static void encode(Frame frame, int tag, ByteBuffer out) {
    ShardEntry entry = frame.entry();
    int at = out.position();
    begin(
        out,
        frame.op(),
        entry.getKindValue() | (frame.bodyLost() ? BODY_LOST : 0),
        frame.replica(),
        entry.getPosition(),
        entry.getKey(),
        entry.getHead(),
        entry.getBody());
    place(out, at, tag, frame.previous(), frame.committed());
  }

  /** The same for all that does not depend on the frame's {@link #place}. */
  static void begin(
      ByteBuffer out,
      Frame.Op op,
      int flags,
      long replica,
      long position,
      ByteString key,
      ByteString head,
      ByteString body) {
    if (key.size() > Character.MAX_VALUE) {
      throw new IllegalArgumentException("A key of " + key.size() + " bytes");
    }
    int at = out.position();
    out.position(at + HEADER_BYTES);
    key.copyTo(out);
    head.copyTo(out);
    body.copyTo(out);
    out.putLong(at + REPLICA, replica)
        .putLong(at + POSITION, position)
        .putInt(at + BODY_CHECKSUM, checksum(out, out.position() - body.size(), body.size()))
        .putInt(at + BODY_LENGTH, body.size())
        .putInt(at + HEAD_LENGTH, head.size())
        .putChar(at + KEY_LENGTH, (char) key.size())
        .put(at + OP, (byte) op.code)
        .put(at + FLAGS, (byte) flags);
  }

  /** Its frame without the body. Nothing that depends on the place is right. */
  static ByteBuffer frontOf(Logged logged) {
    ShardEntry entry = logged.front();
    var out = ByteBuffer.allocate(frontBytes(entry));
    int flags = entry.getKindValue() | (logged.bodyLost() ? BODY_LOST : 0);
    begin(
        out,
        Frame.Op.APPEND,
        flags,
        0,
        entry.getPosition(),
        entry.getKey(),
        entry.getHead(),
        ByteString.EMPTY);
    return out.putInt(BODY_LENGTH, logged.bodyBytes());
  }

  /**
   * Makes a {@code MOVED} frame of a front and the body of the frame at an offset, over that one's
   * own front. Returns where it begins.
   */
  static int moveWhole(ByteBuffer front, ByteBuffer out, int saved) {
    int at = saved + (int) (frontBytesAt(out, saved) - frontBytesAt(front, 0));
    int checksum = out.getInt(saved + BODY_CHECKSUM);
    return move(front, out, at, ShardEntry.Kind.PUT_VALUE, checksum, bodyBytes(out, saved));
  }

  /** The same with no body. */
  static int moveHead(ByteBuffer front, ByteBuffer out) {
    return move(front, out, 0, front.get(FLAGS) & KIND_MASK, checksum(out, 0, 0), 0);
  }

  private static int move(
      ByteBuffer front, ByteBuffer out, int at, int kind, int bodyChecksum, int bodyBytes) {
    out.put(at, front, 0, (int) frontBytesAt(front, 0))
        .putInt(at + BODY_CHECKSUM, bodyChecksum)
        .putInt(at + BODY_LENGTH, bodyBytes)
        .put(at + OP, (byte) Frame.Op.MOVED.code)
        .put(at + FLAGS, (byte) kind);
    return at;
  }

  /** Fills in what is one log's own. */
  static void place(ByteBuffer out, int at, int tag, long previous, long committed) {
    out.putInt(at + TAG, tag).putLong(at + PREVIOUS, previous).putLong(at + COMMITTED, committed);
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

  public static int bytesAt(ByteBuffer in, int at) {
    return (int) frontBytesAt(in, at) + in.getInt(at + BODY_LENGTH);
  }

  static boolean opensBatch(ByteBuffer in, int at) {
    return (in.get(at + FLAGS) & OPENS_BATCH) != 0 || batchesBehind(in, at) > 0;
  }

  /** All but so many of the batches before this frame's had synced when it was written. */
  static int batchesBehind(ByteBuffer in, int at) {
    return Byte.toUnsignedInt(in.get(at + FLAGS)) >> BEHIND_SHIFT;
  }

  /** Whether it is an {@code APPEND} of a known kind, that no log has marked. */
  private static boolean isPlainEntry(ByteBuffer in, int at) {
    int flags = Byte.toUnsignedInt(in.get(at + FLAGS));
    return in.get(at + OP) == Frame.Op.APPEND.code
        && (flags & ~(KIND_MASK | BODY_LOST)) == 0
        && ShardEntry.Kind.forNumber(flags & KIND_MASK) != null;
  }

  public static long shard(ByteBuffer in, int at) {
    return in.getLong(at + REPLICA);
  }

  static long previous(ByteBuffer in, int at) {
    return in.getLong(at + PREVIOUS);
  }

  static long committed(ByteBuffer in, int at) {
    return in.getLong(at + COMMITTED);
  }

  public static long position(ByteBuffer in, int at) {
    return in.getLong(at + POSITION);
  }

  public static ShardEntry.Kind kind(ByteBuffer in, int at) {
    return ShardEntry.Kind.forNumber(in.get(at + FLAGS) & KIND_MASK);
  }

  public static boolean bodyLost(ByteBuffer in, int at) {
    return (in.get(at + FLAGS) & BODY_LOST) != 0;
  }

  static int keyBytes(ByteBuffer in, int at) {
    return in.getChar(at + KEY_LENGTH);
  }

  public static int bodyBytes(ByteBuffer in, int at) {
    return in.getInt(at + BODY_LENGTH);
  }

  public static ByteString key(ByteBuffer in, int at) {
    return copy(in, at + HEADER_BYTES, keyBytes(in, at));
  }

  public static ByteString head(ByteBuffer in, int at) {
    return copy(in, at + HEADER_BYTES + keyBytes(in, at), in.getInt(at + HEAD_LENGTH));
  }

  /** Whether the buffer holds all of the body, and it passes its checksum. */
  static boolean hasSoundBody(ByteBuffer in, int at) {
    int from = at + (int) frontBytesAt(in, at);
    int length = bodyBytes(in, at);
    return length >= 0
        && length <= in.limit() - from
        && in.getInt(at + BODY_CHECKSUM) == checksum(in, from, length);
  }

  /** Null unless it {@linkplain #hasSoundBody is sound}. */
  static @Nullable ByteString body(ByteBuffer in, int at) {
    return hasSoundBody(in, at) ? uncheckedBody(in, at) : null;
  }

  static ByteString uncheckedBody(ByteBuffer in, int at) {
    return copy(in, at + (int) frontBytesAt(in, at), bodyBytes(in, at));
  }

  /** Of the frame at the start of a buffer that will never change. */
  static ByteString viewOfBody(ByteBuffer in) {
    int from = in.arrayOffset() + (int) frontBytesAt(in, 0);
    return UnsafeByteOperations.unsafeWrap(in.array(), from, bodyBytes(in, 0));
  }

  /** The frame, given what {@link #body} made of its body. */
  static Frame decode(ByteBuffer in, int at, @Nullable ByteString body) {
    ShardEntry entry =
        ShardEntry.newBuilder()
            .setPosition(position(in, at))
            .setKindValue(in.get(at + FLAGS) & KIND_MASK)
            .setKey(key(in, at))
            .setHead(head(in, at))
            .setBody(body == null ? ByteString.EMPTY : body)
            .build();
    return new Frame(
        op(in, at),
        shard(in, at),
        previous(in, at),
        committed(in, at),
        entry,
        body == null || bodyLost(in, at));
  }

  static int checksum(ByteBuffer in, int from, int length) {
    var crc = new CRC32C();
    if (in.hasArray()) {
      crc.update(in.array(), in.arrayOffset() + from, length);
    } else {
      crc.update(in.slice(from, length));
    }
    return (int) crc.getValue();
  }

  private static void seal(ByteBuffer out, int at) {
    out.putInt(at + CHECKSUM, checksum(out, at + TAG, (int) frontBytesAt(out, at) - TAG));
  }

  private static ByteString copy(ByteBuffer in, int from, int length) {
    var bytes = new byte[length];
    in.get(from, bytes);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  static long frontBytesAt(ByteBuffer in, int at) {
    return Integer.toUnsignedLong(in.getInt(at + HEAD_LENGTH))
        + in.getChar(at + KEY_LENGTH)
        + HEADER_BYTES;
  }

  static Frame.Op op(ByteBuffer in, int at) {
    int code = in.get(at + OP);
    if (code < 1 || code > OPS.size()) {
      throw new IllegalStateException("The log has a frame of the unknown type " + code);
    }
    return OPS.get(code - 1);
  }
}
