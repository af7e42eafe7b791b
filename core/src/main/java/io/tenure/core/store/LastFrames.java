package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.wire.ShardEntry;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The replicas in the order of their last frames. Each frame is appended to an array, and those
 * that a later one has outdated are passed over.
 */
final class LastFrames {
  private static final int NAME_BYTES = 2 * Long.BYTES;

  // By slot.
  private long[] ids = new long[0];
  private long[] lastFrames = new long[0];

  // In the order of the log.
  private int[] slots = new int[0];
  private long[] addresses = new long[0];
  private int size;

  private ByteBuffer names = ByteBuffer.allocate(0);

  /** Returns the replica's last frame until now; zero if it had none. */
  long add(int slot, long id, long address) {
    if (slot >= ids.length) {
      ids = Arrays.copyOf(ids, 2 * slot + 1);
      lastFrames = Arrays.copyOf(lastFrames, ids.length);
    }
    if (size == slots.length) {
      makeRoom();
    }
    slots[size] = slot;
    addresses[size++] = address;
    ids[slot] = id;
    long before = lastFrames[slot];
    lastFrames[slot] = address;
    return before;
  }

  void remove(int slot) {
    if (slot < ids.length) {
      lastFrames[slot] = 0;
    }
  }

  /** A {@link RollCall}'s arguments, for the frames after an address, latest first. */
  ShardEntry call(long from, int mostNames) {
    int mostBytes = Math.min(mostNames, ids.length) * NAME_BYTES;
    names = names.capacity() < mostBytes ? ByteBuffer.allocate(mostBytes) : names.clear();
    long since = from;
    for (int i = size - 1; i >= 0 && addresses[i] > from; i--) {
      if (lastFrames[slots[i]] == addresses[i]) {
        if (names.position() == mostBytes) {
          since = addresses[i] + 1;
          break;
        }
        names.putLong(ids[slots[i]]).putLong(addresses[i]);
      }
    }
    return Frame.arguments(since, ByteString.EMPTY, ByteString.copyFrom(names.flip()));
  }

  private void makeRoom() {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      if (lastFrames[slots[i]] == addresses[i]) {
        slots[kept] = slots[i];
        addresses[kept++] = addresses[i];
      }
    }
    size = kept;
    if (2 * size >= slots.length) {
      slots = Arrays.copyOf(slots, 3 * size + 8);
      addresses = Arrays.copyOf(addresses, slots.length);
    }
  }
}
