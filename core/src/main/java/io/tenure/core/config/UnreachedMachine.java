package io.tenure.core.config;

import io.tenure.core.controller.StateMachine;
import io.tenure.core.port.Release;
import io.tenure.core.wire.Unreached;

/**
 * State that only release 0.3.1 writes and reads. It is in that release's logs, and a host that
 * runs it may get its image from this one.
 */
final class UnreachedMachine implements StateMachine<Unreached, Unreached, Unreached> {
  private Unreached state = Unreached.getDefaultInstance();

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
