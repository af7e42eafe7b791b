package io.tenure.core.layout;

import io.tenure.core.layout.Tables.Table;
import io.tenure.core.shard.ShardMap;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.TermIssue;
import io.tenure.placement.Reshuffle;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * One turn of the {@link Planner}: a pass over some tables. It reads only what it was given, which
 * nothing else changes, so it can run off the leader's thread.
 *
 * @param rescue whether it only relieves lost, sick and demoted hosts, since calls wait for that
 * @param nextTerm of a shard as it will be placed, if that can be told beforehand
 */
record Turn(
    List<Table> tables,
    int shardCount,
    Absences.Outlook absent,
    Ramp.Ages ages,
    boolean rescue,
    Function<ShardState, @Nullable TermIssue> nextTerm) {
  /** A lost rack fits in this. With tangled rules, the rest is left to the next turn. */
  private static final long RESCUE_EFFORT = 16_384;

  private static final int MOST_THREADS = 4;

  /**
   * What should change in one table.
   *
   * @param conforming false if the changes are only for balance
   * @param putOff whether some move had to wait for others to finish
   * @param mendingWaits whether such a move was one that mends something
   */
  record Outcome(
      Table table,
      List<ShardMap.Move> moves,
      boolean conforming,
      boolean putOff,
      boolean mendingWaits) {
    /** Whether it leaves a shard refusing saves, for which the next turn may make room. */
    boolean lacksRoom() {
      return Reshuffle.canHelp(table.policy())
          && moves.stream().anyMatch(move -> !move.placement().getUnmet().isEmpty());
    }
  }

  /**
   * The same as several turns that may run side by side, so that no table's calls wait for
   * another's plan. Only a cap on hosts' replicas ties the tables together.
   */
  List<Turn> apart() {
    if (tables.stream().anyMatch(table -> Reshuffle.canHelp(table.policy()))) {
      return List.of(this);
    }
    return tables.stream()
        .gather(Gatherers.windowFixed(Math.max(1, Math.ceilDiv(tables.size(), MOST_THREADS))))
        .map(some -> new Turn(some, shardCount, absent, ages, rescue, nextTerm))
        .toList();
  }

  /**
   * Tables with a cap on hosts' replicas go last, or the others would take them past it.
   *
   * @param mendFirst whether some table has put mending off, which then gets all of the budget
   */
  List<Outcome> take(Terrain terrain, boolean paused, boolean mendFirst) {
    var budget = new MoveBudget(terrain, !paused && terrain.everyDiskKnown(), mendFirst);
    return tables.stream()
        .sorted(Comparator.comparing(table -> Reshuffle.canHelp(table.policy())))
        .map(table -> plan(table, terrain, budget))
        .toList();
  }

  private Outcome plan(Table table, Terrain terrain, MoveBudget budget) {
    var plan = new TablePlan(table, shardCount, terrain, budget::take, absent, ages);
    if (rescue) {
      plan.rescue(RESCUE_EFFORT);
      plan.relieveDemoted();
      return new Outcome(table, moves(plan), true, false, false);
    }
    plan.conform(Long.MAX_VALUE);
    plan.makeRoom();
    plan.handBack();
    boolean conforming = !plan.changes().isEmpty();
    if (!conforming) {
      plan.balance();
    }
    plan.restoreLeads();
    return new Outcome(table, moves(plan), conforming, budget.exceeded(), plan.mendingWaits());
  }

  private List<ShardMap.Move> moves(TablePlan plan) {
    // A shard that is new to the map may only have been forgotten, which the map alone knows.
    return plan.changed().stream()
        .map(
            shard ->
                new ShardMap.Move(
                    shard.getPlacement(), shard.hasOpen() ? nextTerm.apply(shard) : null))
        .toList();
  }
}
