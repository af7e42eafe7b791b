package io.tenure.core.layout;

import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.controller.StateMachine;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.HostCells;
import io.tenure.core.wire.LayoutCommand;
import io.tenure.core.wire.LayoutOrders;
import io.tenure.placement.Cells;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Function;

/** The controller's state machine of drains, the pace of repair, and the cells. */
final class Orders implements StateMachine<LayoutCommand, LayoutOrders, LayoutOrders> {
  /** About half of a gigabit link. In a cell, or after a rack's loss, few hosts share a repair. */
  private static final long DEFAULT_BYTES_PER_SECOND = 64 << 20;

  private final Function<LayoutCommand, Async<LayoutOrders>> commit;
  private final List<Runnable> listeners = new ArrayList<>();
  private LayoutOrders state = LayoutOrders.getDefaultInstance();

  Orders(Controller controller) {
    commit = controller.register("layout", this, LayoutCommand.getDefaultInstance(), state, state);
  }

  Async<LayoutOrders> commit(LayoutCommand.Builder command) {
    return commit.apply(command.build());
  }

  void onChange(Runnable listener) {
    listeners.add(listener);
  }

  List<HostSelector> drained() {
    return state.getDrainedList().stream().map(HostSelector::decode).toList();
  }

  /** An order whose hosts have all been removed must not meet the next host of that name. */
  void endDrainsOfNone(List<Roster.Host> hosts) {
    for (HostSelector target : drained()) {
      if (hosts.stream().map(Terrain::site).noneMatch(target::covers)) {
        var _ = commit(LayoutCommand.newBuilder().setUndrain(target.toString()));
      }
    }
  }

  static long bytesPerSecond(LayoutOrders given) {
    return given.getBytesPerSecond() != 0 ? given.getBytesPerSecond() : DEFAULT_BYTES_PER_SECOND;
  }

  boolean paused() {
    return state.getPaused();
  }

  boolean hasCells() {
    return state.getCells().getCellsCount() > 0;
  }

  Cells cells() {
    return new Cells(
        state.getCells().getCellsList().stream()
            .map(cell -> new Cells.Cell(cell.getHostsList(), cell.getShardsList()))
            .toList());
  }

  Async<Done> commit(Cells cells) {
    HostCells.Builder stored = HostCells.newBuilder();
    for (Cells.Cell cell : cells.cells()) {
      stored.addCellsBuilder().addAllHosts(cell.hosts()).addAllShards(cell.shards());
    }
    return commit(LayoutCommand.newBuilder().setCells(stored)).map(_ -> Done.DONE);
  }

  long plannedVersion() {
    return state.getPlannedVersion();
  }

  @Override
  public LayoutOrders apply(long position, LayoutCommand command) {
    LayoutOrders.Builder next = state.toBuilder();
    var drained = new TreeSet<>(state.getDrainedList());
    switch (command.getChangeCase()) {
      case DRAIN -> drained.add(command.getDrain());
      case UNDRAIN -> drained.remove(command.getUndrain());
      case BYTES_PER_SECOND -> next.setBytesPerSecond(command.getBytesPerSecond());
      case PAUSED -> next.setPaused(command.getPaused());
      case PLANNED_VERSION ->
          next.setPlannedVersion(Math.max(plannedVersion(), command.getPlannedVersion()));
      case CELLS -> next.setCells(command.getCells());
      case CHANGE_NOT_SET -> {}
    }
    restore(next.clearDrained().addAllDrained(drained).build());
    return state;
  }

  @Override
  public LayoutOrders snapshot() {
    return state;
  }

  @Override
  public void restore(LayoutOrders snapshot) {
    state = snapshot;
    listeners.forEach(Runnable::run);
  }

  @Override
  public void recovered(long position) {
    // A forgotten order is one that the operator can see is missing, and give again.
  }
}
