package io.tenure.core.store;

/** Lets a check follow the copies on a disk, whichever code changes them. */
public interface ReplicaObserver {
  ReplicaObserver NONE = new ReplicaObserver() {};

  default void metaChanged(Store.Replica replica) {}

  /** It is about to lose its records up to a position, which is {@code MAX_VALUE} for a drop. */
  default void discarding(Store.Replica replica, long through) {}
}
