package io.tenure.core.layout;

import io.tenure.core.layout.Tables.Table;
import io.tenure.core.shard.ShardMap;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.TermIssue;
import io.tenure.placement.Reshuffle;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One turn of the {@link Planner}: a pass, or part of one, over some tables. It reads only what it
 * was given, which nothing else changes, so it can run off the leader's thread.
 *
 * @param rescue whether it only relieves lost, sick and demoted hosts, since calls wait for that
 * @param nextTerm of a shard as it will be placed, if that can be told beforehand
 */
record Turn(
    List<Part> parts,
    int shardCount,
    Absences.Outlook absent,
    Ramp.Ages ages,
    boolean rescue,
    Function<ShardState, @Nullable TermIssue> nextTerm) {
  /** A lost rack fits in this. Only tangled rules, or a huge table, keep other tables waiting. */
  private static final long EFFORT_LIMIT = 16_384;

  /** A table, from this shard on. */
  record Part(Table table, int from) {}

  /**
   * What should change in one table.
   *
   * @param conforming false if the changes are only for balance
   * @param putOff whether some move had to wait for others to finish
   * @param mendingWaits whether such a move was one that mends something
   * @param stoppedAt the shard at which a later turn must go on, or 0 if this one reached the end
   */
  record Outcome(
      Table table,
      List<ShardMap.Move> moves,
      boolean conforming,
      boolean putOff,
      boolean mendingWaits,
      int stoppedAt) {
    /** Whether it leaves a shard refusing saves, for which the next turn may make room. */
    boolean lacksRoom() {
      return Reshuffle.canHelp(table.policy())
          && moves.stream().anyMatch(move -> !move.placement().getUnmet().isEmpty());
    }
  }

  /** Tables with a cap on hosts' replicas go last, or the others would take them past it. */
  List<Outcome> take(Terrain terrain, MoveBudget budget) {
    return parts.stream()
        .sorted(Comparator.comparing(part -> Reshuffle.canHelp(part.table().policy())))
        .map(part -> plan(part, terrain, budget))
        .toList();
  }

  private Outcome plan(Part part, Terrain terrain, MoveBudget budget) {
    var plan = new TablePlan(part.table(), shardCount, terrain, budget::take, absent, ages);
    if (rescue) {
      plan.rescue(EFFORT_LIMIT);
      plan.relieveDemoted();
      return new Outcome(part.table(), moves(plan), true, false, false, 0);
    }
    int stoppedAt = plan.conform(part.from(), EFFORT_LIMIT);
    if (stoppedAt == 0) {
      plan.makeRoom();
      plan.handBack();
    }
    boolean conforming = !plan.changes().isEmpty();
    if (stoppedAt == 0 && !conforming) {
      plan.balance();
    }
    if (stoppedAt == 0) {
      plan.restoreLeads();
    }
    return new Outcome(
        part.table(), moves(plan), conforming, budget.exceeded(), plan.mendingWaits(), stoppedAt);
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
