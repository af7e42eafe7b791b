package io.tenure.core.config;

import com.google.protobuf.Empty;
import io.tenure.core.controller.StateMachine;
import io.tenure.core.port.Release;
import io.tenure.core.wire.MilestoneCommand;
import io.tenure.core.wire.MilestoneState;

/**
 * This cluster's last milestone, and those that the others have reported. See {@link Rollbacks}.
 */
final class MilestoneMachine implements StateMachine<MilestoneCommand, Empty, MilestoneState> {
  private MilestoneState own = MilestoneState.getDefaultInstance();
  private Milestones others = new Milestones();

  /** Zero before the first milestone, as is its {@link #timestampMs}. */
  long position() {
    return own.getPosition();
  }

  long timestampMs() {
    return own.getTimestampMs();
  }

  /** Whether a log that ends there has only this machine's commands since the milestone. */
  boolean isIdleAt(long position) {
    return own.getIdleUntil() == position;
  }

  Milestones others() {
    return others;
  }

  @Override
  public Empty apply(long position, MilestoneCommand command) {
    command.getOthersList().forEach(others::add);
    if (command.hasTimestampMs()) {
      own = own.toBuilder().setPosition(position).setTimestampMs(command.getTimestampMs()).build();
    }
    // If noting another's milestone were work, two idle clusters would keep each other busy.
    if (command.hasTimestampMs() || isIdleAt(position - 1)) {
      own = own.toBuilder().setIdleUntil(position).build();
    }
    return Empty.getDefaultInstance();
  }

  @Override
  public MilestoneState snapshot() {
    return own.toBuilder().addAllOthers(others.all()).build();
  }

  @Override
  public void restore(MilestoneState snapshot) {
    own = snapshot.toBuilder().clearOthers().build();
    others = new Milestones();
    snapshot.getOthersList().forEach(others::add);
  }

  @Override
  public void recovered(long position) {}

  @Override
  public Release since() {
    return Release.V0_4;
  }
}
