package io.tenure.core.config;

import com.google.protobuf.Empty;
import io.tenure.core.controller.StateMachine;
import io.tenure.core.port.Release;
import io.tenure.core.wire.SoleVoter;
import io.tenure.core.wire.SoleVoterState;

/** The last lock that {@link SoleVoters} has admitted, for each other cluster and era. */
final class SoleVoterMachine implements StateMachine<SoleVoter, Empty, SoleVoterState> {
  private SoleVoterState state = SoleVoterState.getDefaultInstance();

  @Override
  public Empty apply(long position, SoleVoter next) {
    var others =
        state.getAdmittedList().stream()
            .filter(
                each ->
                    each.getEra() != next.getEra() || !each.getCluster().equals(next.getCluster()))
            .toList();
    state = SoleVoterState.newBuilder().addAllAdmitted(others).addAdmitted(next).build();
    return Empty.getDefaultInstance();
  }

  @Override
  public SoleVoterState snapshot() {
    return state;
  }

  @Override
  public void restore(SoleVoterState snapshot) {
    state = snapshot;
  }

  @Override
  public void recovered(long position) {}

  @Override
  public Release since() {
    return Release.V0_4_1;
  }
}
