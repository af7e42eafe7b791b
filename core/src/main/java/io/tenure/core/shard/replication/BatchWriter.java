package io.tenure.core.shard.replication;

import io.tenure.core.store.Frames;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.wire.ShardRun;
import java.nio.ByteBuffer;

/**
 * Writes one flat batch after another into the same array. It says what a {@code ShardBatch} does,
 * and its entries are the {@link Frames} that each member's log takes as they are.
 *
 * <pre>
 * batch  format (1), id (8), to_incarnation (8), runs
 * run    shard (8), term (8), committed (8), unvouched_from (8), two lengths (4 each),
 *        a ShardRun with any other field, frames
 * </pre>
 */
final class BatchWriter {
  static final byte FORMAT = 1;
  static final int ID = 1;
  static final int TO_INCARNATION = 9;
  static final int HEADER_BYTES = 17;

  static final int TERM = 8;
  static final int COMMITTED = 16;
  static final int UNVOUCHED_FROM = 24;
  static final int RARE_LENGTH = 32;
  static final int FRAMES_LENGTH = 36;
  static final int RUN_HEADER_BYTES = 40;

  private static final int SMALL_BYTES = 1 << 10;
  private static final int LARGE_BYTES = 64 << 10;

  private ByteBuffer out = ByteBuffer.allocate(SMALL_BYTES);
  private int runAt;
  private int framesAt;
  private boolean wasLarge;

  void begin(long id, long toIncarnation) {
    wasLarge |= size() > out.capacity() / 4;
    out.clear().put(FORMAT).putLong(id).putLong(toIncarnation);
  }

  void beginRun(long shard, long term, long committed, long unvouchedFrom) {
    reserve(RUN_HEADER_BYTES);
    runAt = out.position();
    out.putLong(shard).putLong(term).putLong(committed).putLong(unvouchedFrom).putLong(0);
    framesAt = out.position();
  }

  /** At most once for a run, and before its entries. */
  void addRareFields(ShardRun fields) {
    reserve(fields.getSerializedSize());
    out.putInt(runAt + RARE_LENGTH, fields.getSerializedSize()).put(fields.toByteArray());
    framesAt = out.position();
  }

  void add(byte[] frame) {
    reserve(frame.length);
    out.put(frame).putInt(runAt + FRAMES_LENGTH, out.position() - framesAt);
  }

  void add(ShardEntry entry) {
    reserve(Frames.bytes(entry));
    Frames.put(out, out.getLong(runAt), entry);
    out.putInt(runAt + FRAMES_LENGTH, out.position() - framesAt);
  }

  /** Good until the next call. */
  byte[] array() {
    return out.array();
  }

  int size() {
    return out.position();
  }

  /** Gives a large array back, if little of it has been used since the last call. */
  void trim() {
    if (!wasLarge && out.capacity() > LARGE_BYTES) {
      out = ByteBuffer.allocate(SMALL_BYTES);
    }
    wasLarge = false;
  }

  private void reserve(int bytes) {
    if (bytes > out.remaining()) {
      int needed = out.position() + bytes;
      out = ByteBuffer.allocate(needed + Math.min(needed, 1 << 20)).put(out.flip());
    }
  }
}
