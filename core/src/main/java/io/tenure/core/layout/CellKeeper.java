package io.tenure.core.layout;

import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Release;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Delays;
import io.tenure.placement.Cells;
import io.tenure.placement.Domain;
import io.tenure.placement.Site;
import java.util.List;

/** On the controller's leader: keeps the {@link Cells} in step with the hosts and their tags. */
final class CellKeeper {
  private final Scheduler scheduler;
  private final Controller controller;
  private final Roster roster;
  private final Tables tables;
  private final Orders orders;
  private long adjustedEdition;

  CellKeeper(
      Scheduler scheduler, Controller controller, Roster roster, Tables tables, Orders orders) {
    this.scheduler = scheduler;
    this.controller = controller;
    this.roster = roster;
    this.tables = tables;
    this.orders = orders;
  }

  boolean mayBeOutdated() {
    return adjustedEdition != tables.edition()
        && controller.clusterRuns(Release.V0_5)
        && orders.cells().mayChangeWith(roster.hosts().size());
  }

  Async<?> adjust() {
    long edition = tables.edition();
    Cells present = orders.cells();
    List<Roster.Host> hosts = roster.hosts();
    List<Domain> domains = tables.domains();
    int shardCount = controller.shardCount();
    return Delays.elsewhere(
            scheduler,
            () -> {
              List<Site> sites = hosts.stream().map(Terrain::site).toList();
              return present.adjustedTo(sites, domains, shardCount);
            })
        .then(next -> next.equals(present) ? Async.DONE : orders.commit(next))
        .map(_ -> adjustedEdition = edition);
  }
}
