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

  @Override
  public Unreached apply(long position, Unreached command) {
    state = command;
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
