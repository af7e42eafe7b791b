package io.tenure.core.config;

import io.tenure.core.controller.StateMachine;
import io.tenure.core.port.Release;
import io.tenure.core.wire.Unreached;

/** The witnesses that this cluster has lost touch with, for a rebuild's survivors to know. */
final class UnreachedMachine implements StateMachine<Unreached, Unreached, Unreached> {
  private Unreached state = Unreached.getDefaultInstance();

  boolean includes(long witness) {
    return state.getClusterIdsList().contains(witness);
  }

  /** The position as of which the witness was in reach; 0 if it is not. */
  long reachedAt(long witness) {
    return includes(witness) ? 0 : state.getPosition();
  }

  /** Whether it is out of reach, and that was not taken back in a log that went on from this. */
  boolean includes(long witness, long reachedAt) {
    return includes(witness) && reachedAt <= state.getPosition();
  }

  @Override
  public Unreached apply(long position, Unreached command) {
    state = command.toBuilder().setPosition(position).build();
    return state;
  }

  @Override
  public Unreached snapshot() {
    return state;
  }

  @Override
  public void restore(Unreached snapshot) {
    state = snapshot;
  }

  @Override
  public void recovered(long position) {}

  @Override
  public Release since() {
    return Release.V0_3_1;
  }
}
