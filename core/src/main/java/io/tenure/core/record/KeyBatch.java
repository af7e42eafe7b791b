package io.tenure.core.record;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Changes to many keys of one shard that share a commit. A batch waits for no lock, since it holds
 * others meanwhile: a key that is in use is left to be done alone.
 */
public final class KeyBatch {
  private final ServedShard served;
  private final List<Runnable> releaseListeners = new ArrayList<>();
  private final List<KeyLocks.Lock> locked = new ArrayList<>();
  private List<Change.Single> changes = new ArrayList<>();
  private final List<Async<Done>> pauses = new ArrayList<>(0);

  KeyBatch(ServedShard served) {
    this.served = served;
  }

  /** Whether the key is now the batch's. Only then may it be changed. */
  public boolean take(ByteString key) {
    KeyLocks.Lock lock = served.tryLock(key);
    return lock != null && locked.add(lock);
  }

  /**
   * Takes the key and runs the step. False if the key is in use, or the step says no or is refused.
   */
  boolean offer(ByteString key, BooleanSupplier step) {
    try {
      return take(key) && step.getAsBoolean();
    } catch (Refusal notNow) {
      // Alone, it meets the same refusal and holds up no other.
      return false;
    }
  }

  /** For a record that is no object's. */
  public void note(ByteString key, Message head) {
    changes.add(new Change.Note(key, head.toByteString()));
  }

  public void remove(ByteString key) {
    add(new Change.Remove(key));
  }

  /** Commits the changes since the last commit. Call it before giving up the thread. */
  public Async<Done> commit() {
    return commit(false);
  }

  Async<Done> commit(boolean patient) {
    if (changes.isEmpty()) {
      return Async.DONE;
    }
    Async<Done> committed =
        ServedShard.toldAfter(
            Async.all(List.copyOf(pauses)).map(_ -> Done.DONE),
            served.primary().commit(new Change.Batch(changes), patient));
    changes = new ArrayList<>();

    return committed;
  }

  /** As {@link #commit}, and with no change it confirms what was read. */
  public Async<Done> commitOrConfirm() {
    return changes.isEmpty() ? served.confirm() : commit();
  }

  void onRelease(Runnable listener) {
    releaseListeners.add(listener);
  }

  void release() {
    releaseListeners.forEach(Runnable::run);
    locked.forEach(KeyLocks.Lock::release);
  }

  void add(Change.Single change) {
    Async<Done> wait = served.beforeChange(change);
    changes.add(change);
    if (!wait.isDone()) {
      pauses.add(wait);
    }
  }
}
