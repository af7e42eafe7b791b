package io.tenure.core.layout;

import io.tenure.core.controller.Roster;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.placement.Cells;
import io.tenure.placement.Domain;
import io.tenure.placement.Site;
import java.util.List;

/** On the controller's leader: keeps the {@link Cells} in step with the hosts and their tags. */
final class CellKeeper {
  private final Premises known;
  private long adjustedEdition;

  CellKeeper(Premises known) {
    this.known = known;
  }

  boolean mayBeOutdated() {
    return adjustedEdition != known.tables().edition()
        && known.controller().clusterRuns(Release.V0_5)
        && known.orders().cells().mayChangeWith(known.roster().hosts().size());
  }

  Async<?> adjust() {
    long edition = known.tables().edition();
    Cells present = known.orders().cells();
    List<Roster.Host> hosts = known.roster().hosts();
    List<Domain> domains = known.tables().domains();
    int shardCount = known.controller().shardCount();
    return known
        .elsewhere(
            () -> {
              List<Site> sites = hosts.stream().map(Terrain::site).toList();
              return present.adjustedTo(sites, domains, shardCount);
            })
        .then(next -> next.equals(present) ? Async.DONE : known.orders().commit(next))
        .map(_ -> adjustedEdition = edition);
  }
}
