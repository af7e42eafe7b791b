package io.tenure.core.layout;

import io.tenure.core.layout.Tables.Table;
import io.tenure.core.wire.ShardState;
import java.util.BitSet;
import java.util.List;

/** The tables in which this cluster can save every object, as a holder or as a standby. */
final class SavingTables {
  private SavingTables() {}

  /** The planned tables are new, or take the place of those with their numbers. */
  static List<Integer> of(Terrain terrain, List<Table> tables, List<Table> planned) {
    var saving = new BitSet();
    tables.forEach(table -> saving.set(table.number(), saves(terrain, table)));
    planned.forEach(table -> saving.set(table.number(), canPlace(terrain, table)));
    return saving.stream().boxed().toList();
  }

  private static boolean canPlace(Terrain terrain, Table table) {
    return terrain.placer(table).place(List.of()) != null;
  }

  private static boolean saves(Terrain terrain, Table table) {
    List<ShardState> shards = terrain.shards(table.number());
    if (shards.isEmpty()) {
      // The planner is about to place it, if it can be placed.
      return canPlace(terrain, table);
    }
    return shards.stream()
        .allMatch(
            shard ->
                terrain.outOfReach(shard).isEmpty()
                    && terrain.unmet(shard.getPlacement()).isEmpty());
  }
}
