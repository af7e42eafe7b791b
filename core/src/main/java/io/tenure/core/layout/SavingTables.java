package io.tenure.core.layout;

import io.tenure.core.layout.Tables.Table;
import io.tenure.core.wire.ShardState;
import java.util.List;

/** The tables in which this cluster can save every object, as a holder or as a standby. */
final class SavingTables {
  private SavingTables() {}

  static List<Integer> of(Terrain terrain, List<Table> tables) {
    return tables.stream().filter(table -> saves(terrain, table)).map(Table::number).toList();
  }

  private static boolean saves(Terrain terrain, Table table) {
    List<ShardState> shards = terrain.shards(table.number());
    if (shards.isEmpty()) {
      // The planner is about to place it, if it can be placed.
      return terrain.placer(table).place(List.of()) != null;
    }
    return shards.stream()
        .allMatch(
            shard ->
                terrain.outOfReach(shard).isEmpty()
                    && terrain.unmet(shard.getPlacement()).isEmpty());
  }
}
