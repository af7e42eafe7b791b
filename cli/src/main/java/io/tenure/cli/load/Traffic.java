package io.tenure.cli.load;

import io.tenure.cli.load.Region.Pool;
import io.tenure.client.Claim;
import io.tenure.client.ClientCore;
import io.tenure.client.Holding;
import io.tenure.core.record.Epochs;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Decides what each of one site's activations is, and starts it. */
final class Traffic {
  private static final int TRIES_FOR_A_FREE_OBJECT = 20;
  private static final double HOMECOMING_SHARE = 0.25;
  private static final int MAX_ROAMS_OWED = 100;

  private final Site site;
  private final Workload workload;
  private final Draws draws;
  private final List<Region> regions;
  private final int position;
  private final IntFunction<@Nullable Traffic> peers;
  private final Claim claim;
  private final Announcer announcer;
  private final Escrows escrows;
  private final Quitters quitters;
  private final BitSet online = new BitSet();
  private final String newPrefix;
  private long created;
  private int roamsOwed;
  private int cursor;
  private int open;

  /** {@code peers} gives this driver's traffic at a position in the regions, if it has any. */
  Traffic(Site site, List<Region> regions, IntFunction<@Nullable Traffic> peers) {
    this.site = site;
    this.regions = regions;
    this.peers = peers;
    workload = site.workload;
    draws = site.draws;
    position = regions.indexOf(site.region);
    claim = Claim.WAIT.upTo(workload.patience);
    announcer = new Announcer(site);
    escrows = new Escrows(site);
    quitters = new Quitters(site);
    // Not from the seed: a second run must find its new names new.
    newPrefix = site.region.name() + "-n" + Long.toHexString(site.loop.random().nextLong()) + "-";
  }

  Site site() {
    return site;
  }

  Quitters quitters() {
    return quitters;
  }

  /** Visits that have not ended. */
  int open() {
    return open;
  }

  /** One arrival of the open loop. */
  void arrive(long due) {
    site.meter.done(Measure.LAG, due);
    open++;
    if (draws.chance(workload.escrowShare)) {
      trade(due);
    } else if (site.count(Pool.SHARED) > 0 && draws.chance(workload.sharedShare)) {
      shared(due);
    } else if (draws.chance(workload.newShare)) {
      newName(due);
    } else if (regions.size() > 1 && roams()) {
      roam(due);
    } else {
      local(due);
    }
  }

  /** One worker of the closed loop, which walks through the objects until the end. */
  void cycle(long endNanos) {
    long now = site.loop.nowNanos();
    if (now - endNanos >= 0) {
      return;
    }
    open++;
    int free = online.nextClearBit(cursor);
    int at = free < site.versions.length ? free : online.nextClearBit(0);
    cursor = at + 1;
    var plan =
        new Visit.Plan(
            meantAtHome(), site.versions[at], 0, 1, draws::inventoryBytes, Visit.Ending.RELEASE);
    atHome(
        site.servers.any(),
        at,
        now,
        plan,
        holding -> {
          if (holding != null) {
            cycle(endNanos);
          } else {
            site.loop.after(workload.holdMin.toNanos(), () -> cycle(endNanos));
          }
        });
  }

  private void trade(long due) {
    Traffic source =
        regions.size() > 1 && draws.chance(workload.roamingShare)
            ? peers.apply(draws.neighbour(position, regions.size()))
            : null;
    escrows.visit(due, source == null ? escrows : source.escrows, claim, holding -> open--);
  }

  private void shared(long due) {
    int rank = draws.zipf(site.region.size(Pool.SHARED, workload), workload.sharedZipf);
    var plan =
        new Visit.Plan(
            Measure.CONTENDED,
            1,
            workload.holdMin.toNanos(),
            1,
            draws::inventoryBytes,
            Visit.Ending.RELEASE);
    activate(
        site.servers.any(), site.region.id(Pool.SHARED, rank), claim, visit(due, plan, any -> {}));
  }

  private void newName(long arrival) {
    String id = newPrefix + created++;
    var plan = plan(Measure.FIRST_EVER, 0, Visit.Ending.RELEASE);
    announcer.before(
        workload.inventoryClass,
        id,
        id + "-unused",
        true,
        arrival,
        due -> activate(site.servers.any(), id, claim.orCreate(), visit(due, plan, holding -> {})));
  }

  /** A traveller may turn out to be here already; another then roams in its place. */
  private boolean roams() {
    if (draws.chance(workload.roamingShare)) {
      return true;
    }
    if (roamsOwed > 0 && draws.chance(2 * workload.roamingShare)) {
      roamsOwed--;
      return true;
    }
    return false;
  }

  private void roam(long arrival) {
    String id = traveller();
    String mistaken = workload.announcedWrong > 0 ? traveller() : null;
    announcer.before(workload.inventoryClass, id, mistaken, false, arrival, due -> travel(id, due));
  }

  private String traveller() {
    Region from =
        draws.chance(HOMECOMING_SHARE)
            ? site.region
            : regions.get(draws.neighbour(position, regions.size()));
    return from.id(Pool.TRAVELLER, draws.random().nextInt(from.size(Pool.TRAVELLER, workload)));
  }

  private void travel(String id, long due) {
    Visit visit =
        visit(
            due,
            plan(Measure.ROAMING, 1, Visit.Ending.RELEASE),
            holding -> {
              // Only its epoch shows that a prefetched object has moved: this is its first grant
              // here.
              if (holding != null && (holding.epoch() & Epochs.LAST_GRANT) != 1) {
                roamsOwed = Math.min(roamsOwed + 1, MAX_ROAMS_OWED);
              }
            });
    activate(site.servers.any(), id, claim, visit);
  }

  private void local(long due) {
    Integer orphan = draws.chance(workload.takeOverShare) ? quitters.nextOrphan() : null;
    int at = orphan != null ? orphan : offlinePlayer();
    Quitters.Quitter quitter =
        orphan == null && draws.chance(workload.takeOverShare) ? quitters.enlist() : null;
    if (quitter == null) {
      Measure meant = orphan != null ? Measure.TAKE_OVER : meantAtHome();
      var plan = plan(meant, site.versions[at], Visit.Ending.RELEASE);
      atHome(site.servers.any(), at, due, plan, holding -> {});
    } else {
      var plan = plan(meantAtHome(), site.versions[at], Visit.Ending.ABANDON);
      atHome(quitter.server, at, due, plan, holding -> quitters.visited(quitter, at));
    }
  }

  private Measure meantAtHome() {
    return site.meter.atHome(workload.inventoryClass);
  }

  /** A player who is online does not log in again; only the shared objects are meant to contend. */
  private int offlinePlayer() {
    int at = draws.zipf(site.versions.length, workload.zipf);
    for (int i = 0; i < TRIES_FOR_A_FREE_OBJECT && online.get(at); i++) {
      at = draws.zipf(site.versions.length, workload.zipf);
    }
    return at;
  }

  private void atHome(
      ClientCore server, int at, long due, Visit.Plan plan, Consumer<@Nullable Holding> then) {
    online.set(at);
    Visit visit =
        visit(
            due,
            plan,
            holding -> {
              online.set(at, plan.ending() == Visit.Ending.ABANDON);
              if (holding != null) {
                int version = (int) holding.contents().getVersion();
                site.versions[at] = Math.max(site.versions[at], version);
              }
              then.accept(holding);
            });
    activate(server, site.id(Pool.HOME, at), claim, visit);
  }

  private Visit.Plan plan(Measure meant, long knownVersion, Visit.Ending ending) {
    return new Visit.Plan(
        meant, knownVersion, draws.holdNanos(), draws.writes(), draws::inventoryBytes, ending);
  }

  private Visit visit(long due, Visit.Plan plan, Consumer<@Nullable Holding> then) {
    return new Visit(
        site,
        due,
        plan,
        holding -> {
          open--;
          then.accept(holding);
        });
  }

  private void activate(ClientCore server, String id, Claim how, Visit visit) {
    server.activate(workload.inventoryClass, id, how, visit);
  }
}
