package io.tenure.core.controller;

import com.google.protobuf.Message;
import io.tenure.core.port.Release;

/**
 * One part of the controller's replicated state. Every host of the cluster, voter or not, applies
 * the same committed commands in the same order, so a state machine is also each host's view of
 * that part. It must be deterministic, and may tell listeners of changes.
 *
 * @param <C> its commands, usually a message with one {@code oneof}
 * @param <R> their results
 * @param <S> its snapshot
 */
public interface StateMachine<C extends Message, R extends Message, S extends Message> {
  /** Positions rise strictly, across recoveries too. A command may be committed more than once. */
  R apply(long position, C command);

  /**
   * Whether only its sender waits for the command, so that the other hosts of a large cluster may
   * get it a moment later. Asked just before it is applied.
   */
  default boolean canWait(C command) {
    return false;
  }

  /** It may be serialized on another thread. */
  S snapshot();

  void restore(S snapshot);

  /** An operator recovered the controller, which may have forgotten later commands. */
  void recovered(long position);

  /**
   * The release that added this state machine. Older hosts stop at its name, so it must get no
   * command until {@link Controller#clusterRuns} that release. Until then it is left out of images.
   */
  default Release since() {
    return Release.V0_2;
  }
}
