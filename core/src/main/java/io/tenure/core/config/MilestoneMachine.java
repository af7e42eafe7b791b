package io.tenure.core.config;

import com.google.protobuf.Empty;
import io.tenure.core.controller.StateMachine;
import io.tenure.core.port.Release;
import io.tenure.core.wire.Milestone;
import io.tenure.core.wire.MilestoneCommand;
import io.tenure.core.wire.MilestoneState;

/**
 * This cluster's last milestone, and those that the others have reported. See {@link Rollbacks}.
 */
final class MilestoneMachine implements StateMachine<MilestoneCommand, Empty, MilestoneState> {
  private static final int MOST_RUNS = 128;

  private MilestoneState own = MilestoneState.getDefaultInstance();
  private Milestones others = new Milestones();

  /** Zero before the first milestone, as is its {@link #timestampMs}. */
  long position() {
    return own.getPosition();
  }

  long timestampMs() {
    return own.getTimestampMs();
  }

  /** That of the last milestone; zero if it has none. */
  long run() {
    return own.getRunsCount() == 0 ? 0 : own.getRunsList().getLast().getRun();
  }

  /** Whether this log is known not to have that milestone, though it may have gone further. */
  boolean lacks(long run, long position) {
    boolean forgotten = own.getRunsCount() == MOST_RUNS && position <= own.getRuns(0).getPosition();
    return run != 0
        && !forgotten
        && own.getRunsList().stream()
            .noneMatch(last -> last.getRun() == run && position <= last.getPosition());
  }

  /** Whether a log that ends there has only this machine's commands since the milestone. */
  boolean isIdleAt(long position) {
    return own.getIdleUntil() == position;
  }

  /** Whether this cluster has had that one's own reports in that era, and forgotten none since. */
  boolean follows(String cluster, long era) {
    return own.getFollowedOrDefault(cluster, 0) == era;
  }

  Milestones others() {
    return others;
  }

  @Override
  public Empty apply(long position, MilestoneCommand command) {
    command.getOthersList().forEach(others::add);
    own = own.toBuilder().putAllFollowed(command.getFollowedMap()).build();
    if (command.hasTimestampMs()) {
      own = own.toBuilder().setPosition(position).setTimestampMs(command.getTimestampMs()).build();
    }
    if (command.getRun() != 0) {
      extend(command.getRun(), position);
    }
    // If noting another's milestone were work, two idle clusters would keep each other busy.
    if (command.hasTimestampMs() || isIdleAt(position - 1)) {
      own = own.toBuilder().setIdleUntil(position).build();
    }
    return Empty.getDefaultInstance();
  }

  private void extend(long run, long position) {
    MilestoneState.Builder next = own.toBuilder();
    if (run() == run) {
      next.removeRuns(next.getRunsCount() - 1);
    } else if (next.getRunsCount() == MOST_RUNS) {
      next.removeRuns(0);
    }
    own = next.addRuns(Milestone.newBuilder().setRun(run).setPosition(position)).build();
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
  public void recovered(long position) {
    own = own.toBuilder().clearFollowed().build();
  }

  @Override
  public Release since() {
    return Release.V0_4;
  }
}
