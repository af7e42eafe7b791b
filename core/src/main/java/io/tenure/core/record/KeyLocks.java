package io.tenure.core.record;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The keys that are in use, of all the shards that one loop serves. A table for each shard would
 * seldom be in the processor's cache, while this one holds only the calls that are under way.
 */
final class KeyLocks {
  private static final int MOST_WAITING = 1024;

  private final Scheduler scheduler;

  /** By {@link #slot}, so that a look-up reads no other key. */
  private final Long2ObjectOpenHashMap<Lock> taken = new Long2ObjectOpenHashMap<>(256);

  private int spaces;

  /** A key that is taken, and the work that waits for it. */
  static final class Lock {
    private final long slot;
    private final ByteString key;
    private @Nullable Lock sameSlot;
    private @Nullable ArrayDeque<Runnable> line;

    private Lock(long slot, ByteString key) {
      this.slot = slot;
      this.key = key;
    }

    boolean isWanted() {
      return line != null && !line.isEmpty();
    }

    /** The work will hold this lock when it runs. False if too many wait already. */
    boolean join(Runnable work) {
      line = line == null ? new ArrayDeque<>(1) : line;
      return line.size() < MOST_WAITING && line.add(work);
    }
  }

  KeyLocks(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** For a served shard, whose keys are apart from all others'. */
  int newSpace() {
    return spaces++;
  }

  /** Null if the key is in use. */
  @Nullable Lock tryLock(int space, ByteString key) {
    var lock = new Lock(slot(space, key), key);
    Lock first = taken.putIfAbsent(lock.slot, lock);
    if (first == null) {
      return lock;
    }
    if (find(first, key) != null) {
      return null;
    }
    lock.sameSlot = first;
    taken.put(lock.slot, lock);
    return lock;
  }

  /** Of a key that is in use. */
  Lock held(int space, ByteString key) {
    return requireNonNull(find(taken.get(slot(space, key)), key));
  }

  void unlock(Lock lock) {
    if (lock.line != null && !lock.line.isEmpty()) {
      scheduler.soon(lock.line.remove());
      return;
    }
    Lock rest = without(taken.remove(lock.slot), lock);
    if (rest != null) {
      taken.put(lock.slot, rest);
    }
  }

  private static @Nullable Lock find(@Nullable Lock first, ByteString key) {
    Lock each = first;
    while (each != null && !each.key.equals(key)) {
      each = each.sameSlot;
    }
    return each;
  }

  private static @Nullable Lock without(Lock first, Lock gone) {
    if (first == gone) {
      return gone.sameSlot;
    }
    Lock before = first;
    while (before.sameSlot != gone) {
      before = requireNonNull(before.sameSlot);
    }
    before.sameSlot = gone.sameSlot;
    return first;
  }

  private static long slot(int space, ByteString key) {
    return (long) space << 32 | Integer.toUnsignedLong(key.hashCode());
  }
}
