package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.wire.ShardEntry;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The entries of all tails, without their bodies. Each is a number, and a stretch of one array. As
 * objects they would live long enough for every collection to copy them, while the host stands
 * still.
 */
final class EntryPool {
  static final int NONE = -1;

  private static final int HIGH = 0;
  private static final int LOW = 8;
  private static final int POSITION = 16;
  private static final int ADDRESS = 24;
  private static final int BYTES = 32;
  private static final int NEXT = 36;
  private static final int HEAD_LENGTH = 40;
  private static final int KEY_LENGTH = 44;
  private static final int KIND = 46;
  private static final int BODY_LOST = 47;
  private static final int KEY_AND_HEAD = 48;
  private static final int ENTRY_BYTES = 128;

  private ByteBuffer pool = ByteBuffer.allocate(0);

  /** By entry, a key and head that are too long for the pool. */
  private byte[][] longOnes = new byte[0][];

  private final IntArrayList free = new IntArrayList();
  private int everUsed;

  /** For the frame in a buffer, which the log has at the address. The key was just hashed. */
  int add(ByteBuffer in, int frame, long address, KeyHash key) {
    int keyBytes = Frames.keyBytes(in, frame);
    int both = (int) Frames.frontBytesAt(in, frame) - Frames.HEADER_BYTES;
    int entry = take();
    int at = entry * ENTRY_BYTES;
    pool.putLong(at + HIGH, key.high())
        .putLong(at + LOW, key.low())
        .putLong(at + POSITION, Frames.position(in, frame))
        .putLong(at + ADDRESS, address)
        .putInt(at + BYTES, Frames.bytesAt(in, frame))
        .putInt(at + NEXT, NONE)
        .putInt(at + HEAD_LENGTH, both - keyBytes)
        .putChar(at + KEY_LENGTH, (char) keyBytes)
        .put(at + KIND, (byte) Frames.kind(in, frame).getNumber());
    setBodyLost(entry, Frames.bodyLost(in, frame));
    if (fits(both)) {
      pool.put(at + KEY_AND_HEAD, in, frame + Frames.HEADER_BYTES, both);
    } else {
      longOnes[entry] = new byte[both];
      in.get(frame + Frames.HEADER_BYTES, longOnes[entry]);
    }
    return entry;
  }

  void free(int entry) {
    if (!fits(frontBytes(entry) - Frames.HEADER_BYTES)) {
      longOnes[entry] = null;
    }
    free.push(entry);
  }

  /** Gives back what a burst took. */
  void shrinkIfEmpty() {
    if (everUsed > 0 && free.size() == everUsed) {
      pool = ByteBuffer.allocate(0);
      longOnes = new byte[0][];
      free.clear();
      free.trim();
      everUsed = 0;
    }
  }

  long high(int entry) {
    return pool.getLong(entry * ENTRY_BYTES + HIGH);
  }

  long low(int entry) {
    return pool.getLong(entry * ENTRY_BYTES + LOW);
  }

  KeyHash.Digest key(int entry) {
    return new KeyHash.Digest(high(entry), low(entry));
  }

  long position(int entry) {
    return pool.getLong(entry * ENTRY_BYTES + POSITION);
  }

  long address(int entry) {
    return pool.getLong(entry * ENTRY_BYTES + ADDRESS);
  }

  /** Of its whole frame. */
  int bytes(int entry) {
    return pool.getInt(entry * ENTRY_BYTES + BYTES);
  }

  int frontBytes(int entry) {
    int at = entry * ENTRY_BYTES;
    return Frames.HEADER_BYTES + pool.getChar(at + KEY_LENGTH) + pool.getInt(at + HEAD_LENGTH);
  }

  ShardEntry.Kind kind(int entry) {
    return ShardEntry.Kind.forNumber(pool.get(entry * ENTRY_BYTES + KIND));
  }

  boolean bodyLost(int entry) {
    return pool.get(entry * ENTRY_BYTES + BODY_LOST) != 0;
  }

  void setBodyLost(int entry, boolean lost) {
    pool.put(entry * ENTRY_BYTES + BODY_LOST, (byte) (lost ? 1 : 0));
  }

  /** The one after it in its tail. */
  int next(int entry) {
    return pool.getInt(entry * ENTRY_BYTES + NEXT);
  }

  void setNext(int entry, int next) {
    pool.putInt(entry * ENTRY_BYTES + NEXT, next);
  }

  ShardEntry front(int entry) {
    int at = entry * ENTRY_BYTES;
    int keyBytes = pool.getChar(at + KEY_LENGTH);
    int headBytes = pool.getInt(at + HEAD_LENGTH);
    boolean inPool = fits(keyBytes + headBytes);
    byte[] bytes = inPool ? pool.array() : longOnes[entry];
    int from = inPool ? at + KEY_AND_HEAD : 0;
    return ShardEntry.newBuilder()
        .setPosition(position(entry))
        .setKind(kind(entry))
        .setKey(ByteString.copyFrom(bytes, from, keyBytes))
        .setHead(ByteString.copyFrom(bytes, from + keyBytes, headBytes))
        .build();
  }

  Logged logged(int entry) {
    return new Logged(front(entry), address(entry), bytes(entry), bodyLost(entry));
  }

  private static boolean fits(int keyAndHeadBytes) {
    return keyAndHeadBytes <= ENTRY_BYTES - KEY_AND_HEAD;
  }

  /** The one that was freed last, which is likeliest to be in the processor's cache. */
  private int take() {
    if (!free.isEmpty()) {
      return free.popInt();
    }
    if (everUsed == longOnes.length) {
      longOnes = Arrays.copyOf(longOnes, everUsed + everUsed / 2 + 4);
      pool = ByteBuffer.wrap(Arrays.copyOf(pool.array(), longOnes.length * ENTRY_BYTES));
    }
    return everUsed++;
  }
}
