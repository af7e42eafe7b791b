package io.tenure.cli.load;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One site's trades: each escrow is minted, activated a few more times, and deleted. */
final class Escrows {
  /** An escrow that nobody holds. */
  record Open(String id, long version, int activations) {}

  private final Site site;
  private final Queue<Open> waiting = new ArrayDeque<>();

  Escrows(Site site) {
    this.site = site;
  }

  /** Takes up the next step of a trade, one that began at {@code source}, or starts a trade. */
  void visit(long arrival, Escrows source, Claim claim, Consumer<@Nullable Holding> onEnd) {
    Open open = source.waiting.poll();
    if (open == null || source.equals(this)) {
      Measure meant = open == null ? Measure.MINTED : site.meter.atHome(site.workload.escrowClass);
      start(arrival, open, meant, claim, onEnd);
    } else {
      new Announcer(site)
          .before(
              site.workload.escrowClass,
              open.id(),
              null,
              false,
              arrival,
              due -> start(due, open, Measure.ROAMING, claim, onEnd));
    }
  }

  private void start(
      long due,
      @Nullable Open open,
      Measure meant,
      Claim claim,
      Consumer<@Nullable Holding> onEnd) {
    Workload workload = site.workload;
    int activations = open == null ? 1 : open.activations() + 1;
    boolean last = activations == workload.escrowActivations;
    var plan =
        new Visit.Plan(
            meant,
            open == null ? 0 : open.version(),
            site.draws.holdNanos(),
            site.draws.writes(),
            site.draws::escrowBytes,
            last ? Visit.Ending.DELETE : Visit.Ending.RELEASE);
    var visit =
        new Visit(
            site,
            due,
            plan,
            holding -> {
              if (holding != null && !last) {
                waiting.add(new Open(holding.id(), holding.contents().getVersion(), activations));
              }
              onEnd.accept(holding);
            });
    if (open == null) {
      site.servers.any().mint(workload.escrowClass, visit);
    } else {
      site.servers.any().activate(workload.escrowClass, open.id(), claim, visit);
    }
  }
}
