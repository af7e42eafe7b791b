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
 * run    table, index, term, committed, unvouched_from (varints), a ShardRun with any other field
 *        after its length (varint), frames after their length (4)
 * </pre>
 */
final class BatchWriter {
  static final byte FORMAT = 1;
  static final int ID = 1;
  static final int TO_INCARNATION = 9;
  static final int HEADER_BYTES = 17;

  private static final int MOST_RUN_HEADER_BYTES = 49;
  private static final int SMALL_BYTES = 1 << 10;
  private static final int LARGE_BYTES = 64 << 10;

  private ByteBuffer out = ByteBuffer.allocate(SMALL_BYTES);
  private long shard;
  private int framesAt;
  private boolean wasLarge;

  void begin(long id, long toIncarnation) {
    wasLarge |= size() > out.capacity() / 4;
    out.clear().put(FORMAT).putLong(id).putLong(toIncarnation);
  }

  void beginRun(long shard, long term, long committed, long unvouchedFrom, ShardRun rareFields) {
    int rareBytes = rareFields.getSerializedSize();
    reserve(MOST_RUN_HEADER_BYTES + rareBytes);
    this.shard = shard;
    putVarint(shard >>> 32);
    putVarint(shard & 0xffffffffL);
    putVarint(term);
    putVarint(committed);
    putVarint(unvouchedFrom);
    putVarint(rareBytes);
    if (rareBytes > 0) {
      out.put(rareFields.toByteArray());
    }
    framesAt = out.putInt(0).position();
  }

  void add(byte[] frame) {
    reserve(frame.length);
    out.put(frame).putInt(framesAt - Integer.BYTES, out.position() - framesAt);
  }

  void add(ShardEntry entry) {
    reserve(Frames.bytes(entry));
    Frames.put(out, shard, entry);
    out.putInt(framesAt - Integer.BYTES, out.position() - framesAt);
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

  private void putVarint(long value) {
    for (; value >>> 7 != 0; value >>>= 7) {
      out.put((byte) (value | 0x80));
    }
    out.put((byte) value);
  }

  private void reserve(int bytes) {
    if (bytes > out.remaining()) {
      int needed = out.position() + bytes;
      out = ByteBuffer.allocate(needed + Math.min(needed, 1 << 20)).put(out.flip());
    }
  }
}
