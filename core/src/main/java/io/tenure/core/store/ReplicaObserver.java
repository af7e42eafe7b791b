package io.tenure.core.store;

/** Lets a check follow the copies on a disk, whichever code changes them. */
public interface ReplicaObserver {
  ReplicaObserver NONE = new ReplicaObserver() {};

  default void metaChanged(Store.Replica replica) {}

  /** It is about to be dropped, or to discard its records up to some position. */
  default void discarding(Store.Replica replica) {}
}
