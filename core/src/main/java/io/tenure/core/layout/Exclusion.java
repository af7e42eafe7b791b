package io.tenure.core.layout;

import io.tenure.core.layout.Tables.Table;
import io.tenure.placement.Rule;
import io.tenure.placement.Site;
import org.jspecify.annotations.Nullable;

/** A strict rule about fixed tags that keeps a table's states off a host, wherever the rest are. */
record Exclusion(Table table, Rule rule) {
  /** Null if the host may hold them. */
  static @Nullable Exclusion of(Table table, Site host) {
    for (Rule rule : table.policy().rules()) {
      if (rule.strictAndFixed() && rule.excludes(host, table.policy().replicas())) {
        return new Exclusion(table, rule);
      }
    }
    return null;
  }

  /** Why a shard saves nothing while it cannot do without that host. */
  String refusal() {
    return "%s: saves wait until their shard has a complete copy on a host that meets '%s'; if repair is paused, run 'tenure repair resume'"
        .formatted(table.name(), rule);
  }
}
