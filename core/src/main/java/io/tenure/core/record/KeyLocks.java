package io.tenure.core.record;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Scheduler;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The keys that are in use, of all the shards that one loop serves. A table for each shard would
 * seldom be in the processor's cache, while this one holds only the calls that are under way.
 */
final class KeyLocks {
  private static final int MOST_WAITING = 1024;

  private final Scheduler scheduler;

  private final Map<Lock, Lock> taken = new HashMap<>();

  private int spaces;

  /** A key that is taken, and the work that waits for it. */
  final class Lock {
    private final int space;
    private final ByteString key;
    private @Nullable ArrayDeque<Runnable> line;

    private Lock(int space, ByteString key) {
      this.space = space;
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

    /** The next in line gets the key, if anything waits. */
    void release() {
      if (line == null || line.isEmpty()) {
        taken.remove(this);
      } else {
        scheduler.soon(line.remove());
      }
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Lock lock && space == lock.space && key.equals(lock.key);
    }

    @Override
    public int hashCode() {
      return key.hashCode() + space;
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
    var lock = new Lock(space, key);
    return taken.putIfAbsent(lock, lock) == null ? lock : null;
  }

  /** Of a key that is in use. */
  Lock held(int space, ByteString key) {
    return requireNonNull(taken.get(new Lock(space, key)));
  }
}
