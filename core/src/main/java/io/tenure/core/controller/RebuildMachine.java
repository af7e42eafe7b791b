package io.tenure.core.controller;

import io.tenure.core.port.Release;
import io.tenure.core.wire.ClusterRecoverRequest;
import io.tenure.core.wire.ControlCommand;
import io.tenure.core.wire.HostReport;
import io.tenure.core.wire.PendingRebuild;
import io.tenure.core.wire.RosterHost;
import io.tenure.core.wire.VoteState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A rebuild whose survivors are not yet trusted with anything. They may have been away while the
 * lost hosts worked on, so until it is over no shard gets a term, and no session is opened.
 */
public final class RebuildMachine
    implements StateMachine<PendingRebuild, PendingRebuild, PendingRebuild> {
  static final String NAME = "rebuild";
  private static final PendingRebuild NONE = PendingRebuild.getDefaultInstance();

  private final List<Runnable> listeners = new ArrayList<>();
  private Supplier<VoteState> voted = VoteState::getDefaultInstance;
  private PendingRebuild state = NONE;
  private PendingRebuild announced = NONE;

  RebuildMachine() {}

  static ControlCommand begin(
      long era,
      ClusterRecoverRequest words,
      List<RosterHost> lost,
      List<RosterHost> forgetful,
      List<HostReport> survivors,
      boolean keepsVote) {
    List<Integer> unsure =
        survivors.stream().flatMap(host -> host.getUnsureTablesList().stream()).distinct().toList();
    return StateMachines.command(
        NAME,
        PendingRebuild.newBuilder()
            .setEra(era)
            .addAllLost(lost)
            .addAllForgetful(forgetful)
            .setUnchanged(words.getUnchanged() || lost.isEmpty())
            .setSwitchedOff(words.getSwitchedOff() || lost.isEmpty())
            .addAllUnsureTables(unsure)
            .setUnserved(survivors.stream().allMatch(HostReport::getAwaitedWord))
            .setKeepsVote(keepsVote));
  }

  static ControlCommand putBack(long era, int aboveEra) {
    var command = PendingRebuild.newBuilder().setEra(era).setRolledBack(true).setUnnoticed(true);
    return StateMachines.command(NAME, command.setAboveEra(aboveEra));
  }

  /** Whether the rebuild that is under way has cost the cluster none of its votes. */
  public boolean keepsVote() {
    return state.getKeepsVote() && !state.getRolledBack();
  }

  public @Nullable PendingRebuild pending() {
    return state.getEra() == 0 ? null : state;
  }

  /** Called when a rebuild begins or is over. */
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** The vote must be part of the controller's state, so that every host notes the same. */
  public void noteVoteFrom(Supplier<VoteState> inTheLog) {
    voted = inTheLog;
  }

  /** Listeners hear when every state machine has caught up with the entry or image. */
  void announce() {
    if (!announced.equals(state)) {
      announced = state;
      listeners.forEach(Runnable::run);
    }
  }

  @Override
  public PendingRebuild apply(long position, PendingRebuild command) {
    if (command.getOver()) {
      state = command.getEra() == state.getEra() ? NONE : state;
    } else if (command.getRolledBack()) {
      boolean unnoticed = state.getRolledBack() ? state.getUnnoticed() : command.getUnnoticed();
      state =
          command.getEra() == state.getEra()
              ? state.toBuilder()
                  .setRolledBack(true)
                  .setUnnoticed(unnoticed)
                  .setAboveEra(Math.max(state.getAboveEra(), command.getAboveEra()))
                  .build()
              : state;
    } else if (command.getSinceSwitchedOff()) {
      state =
          command.getEra() == state.getEra()
              ? state.toBuilder().setSwitchedOff(true).build()
              : state;
    } else if (pending() != null) {
      // No shard has opened since the last rebuild, so its doubts stand too.
      state =
          state.toBuilder()
              .addEarlierEras(state.getEra())
              .setEra(command.getEra())
              .addAllLost(command.getLostList())
              .addAllForgetful(command.getForgetfulList())
              .addAllUnsureTables(command.getUnsureTablesList())
              .setRestarted(state.getRestarted() || command.getRestarted())
              .setKeepsVote(state.getKeepsVote() && command.getKeepsVote())
              .setUnchanged(state.getUnchanged() && command.getUnchanged())
              .setSwitchedOff(state.getSwitchedOff() && command.getSwitchedOff())
              .build();
    } else {
      state =
          command.toBuilder()
              .setKnownVersion(sureVersion(voted.get()))
              .addAllKnownClasses(voted.get().getConfiguration().getClassesList())
              .build();
    }
    if (pending() != null && voted.get().getRolledBack()) {
      state = state.toBuilder().setRolledBack(true).build();
    }
    return NONE;
  }

  private static long sureVersion(VoteState vote) {
    return vote.hasSureVersion() ? vote.getSureVersion() : vote.getConfiguration().getVersion();
  }

  @Override
  public PendingRebuild snapshot() {
    return state;
  }

  @Override
  public void restore(PendingRebuild snapshot) {
    state = snapshot;
  }

  @Override
  public void recovered(long position) {}

  @Override
  public Release since() {
    return Release.V0_3_1;
  }
}
