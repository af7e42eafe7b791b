package io.tenure.core.layout;

import io.tenure.core.controller.Roster;
import io.tenure.core.layout.Tables.Table;
import io.tenure.core.view.Views;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Which of this cluster's hosts the strict rules let see a table's states. */
public final class AllowedHosts {
  private final Views views;
  private final Tables tables;
  private final Map<Integer, Boolean> barring = new HashMap<>();
  private final Map<Integer, List<Roster.Host>> allowed = new HashMap<>();
  private long edition;

  public AllowedHosts(Views views) {
    this.views = views;
    tables = Tables.of(views);
  }

  /** Whether a rule of the table could exclude a host, in this cluster or in another. */
  public boolean mayExclude(int table) {
    forgetIfStale();
    return barring.computeIfAbsent(table, number -> hasExcludingRule(tables.find(number)));
  }

  /** Up or down. */
  public List<Roster.Host> of(int number) {
    forgetIfStale();
    return allowed.computeIfAbsent(
        number,
        _ -> {
          Table table = tables.find(number);
          return views.current().hosts().hosts().stream()
              .filter(host -> table == null || Exclusion.of(table, Terrain.site(host)) == null)
              .toList();
        });
  }

  private static boolean hasExcludingRule(@Nullable Table table) {
    return table != null
        && table.policy().rules().stream()
            .anyMatch(rule -> rule.strictAndFixed() && rule.mayExclude(table.policy().replicas()));
  }

  private void forgetIfStale() {
    if (edition != tables.edition()) {
      edition = tables.edition();
      barring.clear();
      allowed.clear();
    }
  }
}
