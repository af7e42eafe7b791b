package io.tenure.core.store;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The heads that were read of late, so that an owner's writes and its release cost no read. Each
 * key has one slot. A head is known by its address, which is never used twice, so none can be
 * stale.
 *
 * <p>The slots are bytes in one array. As objects, they would be most of what each collection has
 * to copy while the host stands still.
 */
final class RecentHeads {
  private static final int MOST_SLOTS = 1 << 15;

  private static final int HALF_DIGEST = 0;
  private static final int ADDRESS = 8;
  private static final int LENGTH = 16;
  private static final int HEAD = 17;

  /** The few heads that do not fit are read each time. */
  private static final int SLOT_BYTES = 80;

  private int slotCount = 1;
  private ByteBuffer slots = ByteBuffer.allocate(SLOT_BYTES);
  private int added;

  @Nullable ByteString get(KeyHash key, long address) {
    int at = slot(key.low());
    return slots.getLong(at + ADDRESS) == address
        ? ByteString.copyFrom(slots.array(), at + HEAD, slots.get(at + LENGTH))
        : null;
  }

  /** Takes the head of a frame in a buffer. Here and above, its key was just hashed. */
  void add(KeyHash key, long address, ByteBuffer in, int frame) {
    if (slotCount < MOST_SLOTS && ++added > slotCount) {
      slotCount *= 2;
      slots = ByteBuffer.allocate(slotCount * SLOT_BYTES);
      added = 0;
    }
    set(key, address, in, frame);
  }

  /** Follows a change to a key that is here. Until that commits, the old head is read again. */
  void update(KeyHash key, long address, ByteBuffer in, int frame) {
    if (slots.getLong(slot(key.low()) + HALF_DIGEST) == key.high()) {
      set(key, address, in, frame);
    }
  }

  private void set(KeyHash key, long address, ByteBuffer in, int frame) {
    int length = in.getInt(frame + Frames.HEAD_LENGTH);
    if (length <= SLOT_BYTES - HEAD) {
      int at = slot(key.low());
      slots.putLong(at + HALF_DIGEST, key.high());
      slots.putLong(at + ADDRESS, address);
      slots.put(at + LENGTH, (byte) length);
      slots.put(at + HEAD, in, frame + Frames.HEADER_BYTES + Frames.keyBytes(in, frame), length);
    }
  }

  private int slot(long low) {
    return ((int) low & (slotCount - 1)) * SLOT_BYTES;
  }
}
