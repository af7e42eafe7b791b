package io.tenure.core.record;

import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Head;

/** One kind of work that a stored record can be owed. {@link OwedWork} sees that it is done. */
public interface Debt {
  long NEVER = Long.MAX_VALUE;

  /** What is at stake. */
  enum Stake {
    /** Somebody may wait for it. If it does not fit in memory, its shard is searched at once. */
    AWAITED,
    /** Only space. What does not fit is left to the hourly sweep. */
    GARBAGE
  }

  /** Says how soon a record with that head is owed the work, or {@link #NEVER}. No side effects. */
  interface Due {
    long inNanos(Key key, Head head);
  }

  /**
   * Does the work, and is repeated if refused. It must go by the record as it is now, which may owe
   * nothing or be gone.
   */
  interface Payment {
    Async<?> make(ServedShard served, Key key);
  }

  /** For a record that has just changed. What it owed before is superseded. */
  void review(SeatRecord changed);

  /** For work that the head alone does not show to be due. A scan must be able to find it too. */
  void owe(ServedShard served, Key key, long inNanos);

  /**
   * Does now what the shard's records are owed so far, however far off that is. Refuses unless a
   * scan has shown that none of it is missing here.
   */
  Async<?> settle(ServedShard served);
}
