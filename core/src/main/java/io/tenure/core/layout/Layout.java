package io.tenure.core.layout;

import io.tenure.core.config.GroupMember;
import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.layout.LayoutStatus.RepairPace;
import io.tenure.core.layout.Tables.Table;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.rpc.SharedRuns;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.ShardMap;
import io.tenure.core.shard.service.ShardControl;
import io.tenure.core.view.ViewPublisher;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.HostSurvey;
import io.tenure.core.wire.LayoutCommand;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.ShardState;
import io.tenure.placement.Site;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Placement as a host's control offers it: the planner, and operators' tools. The tools speak of
 * this host's cluster, and are refused as {@code UNAVAILABLE} while it has no leader.
 */
public final class Layout {
  private static final Logger LOG = LoggerFactory.getLogger(Layout.class);
  private static final long MIN_BYTES_PER_SECOND = 1024;

  /** Between two tallies, so that polling takes a small share of a host at any size. */
  private static final long REST_PER_SHARD_NANOS = 50_000;

  private final String cluster;
  private final SharedRuns<LayoutStatus> tallies;
  private final Roster roster;
  private final Premises known;
  private final ShardControl shards;
  private final ShardMap map;
  private final Orders orders;
  private final Tables tables;
  private final Surveyor surveyor;
  private final Previews previews;

  public Layout(
      Ports ports,
      Messenger messenger,
      Controller controller,
      Roster roster,
      GroupMember group,
      ShardControl shards,
      ViewPublisher publisher) {
    this.roster = roster;
    this.shards = shards;
    map = shards.map();
    tallies =
        new SharedRuns<>(
            ports.scheduler(), () -> REST_PER_SHARD_NANOS * map.states().size(), this::tally);
    cluster = ports.self().cluster();
    orders = new Orders(controller);
    Runnable publish = () -> publisher.putOrders(orders.snapshot());
    orders.onChange(publish);
    publish.run();
    tables = new Tables(group::configuration, () -> roster);
    roster.onChange(tables::hostsChanged);
    roster.domains().define(tables::domainsOf);
    roster.domains().defineDrained(this::shedsVote);
    surveyor = new Surveyor(ports.scheduler(), messenger, controller, roster, shards.health());
    known =
        new Premises(
            ports, controller, roster, group, map, shards.health(), tables, orders, surveyor);
    group.reportSavingTables(this::savingTables);
    group.reportLostTables(this::lostTables);
    previews = new Previews(known, messenger);
    new Planner(known);
    new Drill(known);
  }

  public Async<LayoutStatus> status() {
    return tallies.join();
  }

  private Async<LayoutStatus> tally() {
    return terrain().then(this::tally);
  }

  private Async<LayoutStatus> tally(Terrain now) {
    List<Table> all = List.copyOf(tables.all());
    var withheld = known.withheld(now.survey(), all);
    RepairPace pace = pace();
    var drains = orders.drained().stream().map(target -> departure(now, target)).toList();
    boolean paused = orders.paused();
    return known.elsewhere(
        () ->
            new ShardTally(now, all, shards.unavailable(), withheld)
                .status(
                    cluster,
                    pace,
                    drains.stream().map(each -> each.get().progress(true, paused)).toList()));
  }

  public Async<ShardExplanation> explain(ShardId shard) {
    return terrain()
        .map(
            now -> {
              Table table = tables.find(shard.table());
              ShardState state = map.state(shard);
              if (table == null || state == null) {
                throw new Refusal(
                    ErrorCode.UNAVAILABLE, "shard " + shard + " is not placed yet", 200);
              }
              return new ShardExplainer(now, table, state).explain();
            });
  }

  /** What each joined cluster would do under these classes, class by class. */
  public Async<List<ClassEffect>> preview(List<ObjectClass> classes) {
    return Async.attempt(() -> previews.effects(classes, known.group().configuration()));
  }

  /** Finds the saves that work under one configuration and would stop under the next. */
  public Async<SaveReview> reviewSaves(Configuration present, Configuration planned) {
    return Async.attempt(() -> new SaveReviewer(previews, present, planned).review());
  }

  /**
   * Refuses a rule whose tag no host has, in any joined cluster that answers, and remarks on each
   * value that none has. Also refuses new classes that a cluster's heaps cannot hold.
   */
  public Async<List<String>> checkRules(List<ObjectClass> classes) {
    return Async.attempt(() -> previews.checkRules(classes));
  }

  /** Starts to empty a host or a rack, and keeps it empty. */
  public Async<DrainProgress> drain(String target) {
    return rollCall()
        .then(now -> order(LayoutCommand.newBuilder().setDrain(resolve(now, target).toString())))
        .then(_ -> drainProgress(target));
  }

  public Async<DrainProgress> undrain(String text) {
    return rollCall()
        .then(
            now -> {
              HostSelector target =
                  HostSelector.resolve(text, cluster, now.sites(), this::isOrWasDrainable);
              if (!orders.drained().contains(target)) {
                refuseIfDrainedOtherwise(now, target);
              }
              return order(LayoutCommand.newBuilder().setUndrain(target.toString()))
                  .then(_ -> progress(now, target));
            });
  }

  public Async<DrainProgress> drainProgress(String target) {
    return rollCall().then(now -> progress(now, resolve(now, target)));
  }

  public Async<StopCheck> safeToStop(String target) {
    return rollCall()
        .map(now -> departure(now, resolve(now, target)))
        .then(leaving -> known.elsewhere(() -> leaving.get().stopCheck()));
  }

  /** Sets how fast each host may copy in. Copies under way follow at once. */
  public Async<RepairPace> throttle(long bytesPerSecond) {
    if (bytesPerSecond < MIN_BYTES_PER_SECOND) {
      return Async.refused(
          new Refusal(
              ErrorCode.INVALID, "the least rate is 1KiB a second; to stop repair, pause it"));
    }
    return order(LayoutCommand.newBuilder().setBytesPerSecond(bytesPerSecond)).map(_ -> pace());
  }

  /** Stops or resumes copying. Lost hosts are still replaced for new writes. */
  public Async<RepairPace> pause(boolean paused) {
    return order(LayoutCommand.newBuilder().setPaused(paused)).map(_ -> pace());
  }

  private Async<Done> order(LayoutCommand.Builder command) {
    return orders
        .commit(command)
        .map(
            _ -> {
              LOG.info("an operator ordered {}", command.toString().strip());
              return Done.DONE;
            });
  }

  private void refuseIfDrainedOtherwise(Terrain now, HostSelector target) {
    for (Site site : now.sites()) {
      for (HostSelector other : orders.drained()) {
        if (target.covers(site) && other.covers(site)) {
          throw new Refusal(
              ErrorCode.CONFLICT,
              site.name() + " was drained as " + other + "; undrain that instead");
        }
      }
    }
  }

  private Async<DrainProgress> progress(Terrain now, HostSelector target) {
    Supplier<Departure> leaving = departure(now, target);
    boolean ordered = orders.drained().contains(target);
    boolean paused = orders.paused();
    return known.elsewhere(() -> leaving.get().progress(ordered, paused));
  }

  /** It goes through every shard, and any thread may work it out. */
  private Supplier<Departure> departure(Terrain now, HostSelector target) {
    List<Table> all = List.copyOf(tables.all());
    VoterMargin votes = VoterMargin.of(now, roster.voters());
    return () -> new Departure(now, all, target, votes);
  }

  private boolean shedsVote(Roster.Host host) {
    return orders.drained().stream().anyMatch(target -> target.covers(Terrain.site(host)));
  }

  private HostSelector resolve(Terrain now, String target) {
    return HostSelector.resolve(target, cluster, now.sites(), orders.drained()::contains);
  }

  /** A drain ends with its host, but a script that replaces the host may still undo it. */
  private boolean isOrWasDrainable(HostSelector target) {
    return orders.drained().contains(target)
        || (target.tag().equals(Site.HOST) && roster.lost(target.value()));
  }

  private RepairPace pace() {
    return new RepairPace(Orders.bytesPerSecond(orders.snapshot()), orders.paused());
  }

  /** Off this thread, since `--wait` asks five times a second, and it goes through every shard. */
  private Async<List<Integer>> savingTables(List<ObjectClass> classes) {
    List<Tables.Table> planned = classes.stream().map(tables::read).toList();
    HostSurvey survey = surveyor.survey();
    Set<Integer> withheld = known.withheld(survey, tables.all()).keySet();
    List<Tables.Table> opened =
        tables.all().stream().filter(table -> !withheld.contains(table.number())).toList();
    return known.onTerrain(survey, terrain -> SavingTables.of(terrain, opened, planned));
  }

  private List<Integer> lostTables() {
    return map.states().stream()
        .filter(ShardState::getLost)
        .map(shard -> shard.getPlacement().getTable())
        .distinct()
        .toList();
  }

  private Async<Terrain> terrain() {
    return known.terrain(surveyor.fetch());
  }

  private Async<Terrain> rollCall() {
    return known.terrain(surveyor.callRoll());
  }
}
