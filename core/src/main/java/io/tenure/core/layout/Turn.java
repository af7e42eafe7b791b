package io.tenure.core.layout;

import io.tenure.core.layout.Tables.Table;
import io.tenure.core.wire.ShardPlacement;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * One turn of the {@link Planner}: a pass, or part of one, over some tables. It reads only what it
 * was given, which nothing else changes, so it can run off the leader's thread.
 *
 * @param mayReturn the lost hosts that are still worth waiting for
 */
record Turn(List<Part> parts, int shardCount, Set<String> mayReturn, Ramp.Ages ages) {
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
      Collection<ShardPlacement> changes,
      boolean conforming,
      boolean putOff,
      boolean mendingWaits,
      int stoppedAt) {}

  List<Outcome> take(Terrain terrain, MoveBudget budget) {
    return parts.stream().map(part -> plan(part, terrain, budget)).toList();
  }

  private Outcome plan(Part part, Terrain terrain, MoveBudget budget) {
    var plan =
        new TablePlan(part.table(), shardCount, terrain, budget::take, mayReturn::contains, ages);
    int stoppedAt = plan.conform(part.from(), EFFORT_LIMIT);
    boolean conforming = !plan.changes().isEmpty();
    if (stoppedAt == 0 && !conforming) {
      plan.balance();
    }
    return new Outcome(
        part.table(),
        plan.changes(),
        conforming,
        budget.exceeded(),
        plan.mendingWaits(),
        stoppedAt);
  }
}
