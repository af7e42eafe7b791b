package io.tenure.core.layout;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.config.Group;
import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.layout.Tables.Table;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.HostHealth;
import io.tenure.core.shard.ShardMap;
import io.tenure.core.wire.HostSurvey;
import io.tenure.core.wire.LayoutCommand;
import io.tenure.core.wire.ShardPlacement;
import io.tenure.core.wire.SurveyedHost;
import io.tenure.placement.Rule;
import io.tenure.placement.Site;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * On the controller's leader, keeps every shard's placement in step with the hosts and the rules.
 * It plans at once when either changes, and again as moves finish. While nothing changes it only
 * glances at the disk readings. It remembers nothing that a new leader would miss.
 */
final class Planner {
  private static final Logger LOG = LoggerFactory.getLogger(Planner.class);
  private static final long GRACE_NANOS = SECONDS.toNanos(60);
  private static final long GLANCE_NANOS = SECONDS.toNanos(2);
  private static final long FOLLOW_UP_NANOS = MILLISECONDS.toNanos(200);
  // Following up reads every shard, so a large cluster does it less often.
  private static final long FOLLOW_UP_NANOS_PER_SHARD = 50_000;

  // Tens of milliseconds: the leader must get back to its heartbeats.
  private static final long EFFORT_LIMIT = 2_048;
  private static final long BREATH_NANOS = MILLISECONDS.toNanos(1);
  private static final int SHARDS_PER_TURN = 1_024;
  private static final int MAX_TURNS = 4;
  private static final int FEW_SHARDS = 32;
  private static final int MAX_PUT_OFF = 25;

  private final Ports ports;
  private final Controller controller;
  private final Roster roster;
  private final Group group;
  private final ShardMap map;
  private final Tables tables;
  private final Orders orders;
  private final Surveyor surveyor;
  private final HostHealth health;
  private final Map<String, Long> lostAtNanos = new HashMap<>();
  // By table: those that need a pass over their shards, and where a sliced pass goes on.
  private final Set<Integer> due = new HashSet<>();
  private final Map<Integer, Integer> resumeAt = new HashMap<>();
  private final SequencedSet<Integer> turns = new LinkedHashSet<>();
  private List<Object> diskVerdicts = List.of();
  private Scheduler.@Nullable Timer glance;
  private long plannedEdition;
  private int putOff;
  private boolean mapChanged;
  private boolean followingUp;

  private boolean busy;

  Planner(
      Ports ports,
      Controller controller,
      Roster roster,
      Group group,
      ShardMap map,
      Tables tables,
      Orders orders,
      Surveyor surveyor,
      HostHealth health) {
    this.ports = ports;
    this.controller = controller;
    this.roster = roster;
    this.group = group;
    this.map = map;
    this.tables = tables;
    this.orders = orders;
    this.surveyor = surveyor;
    this.health = health;
  }

  /** Starts listening for whatever may call for a new plan. */
  void watch() {
    controller.onLeadership(this::leadershipChanged);
    roster.onChange(this::planSoon);
    health.onChange(this::planSoon);
    orders.onChange(this::planSoon);
    group.onChange(this::configurationChanged);
    surveyor.onNotice(this::checkDisks);
    map.onChange(
        _ -> {
          mapChanged = true;
          followUp();
        });
  }

  private void leadershipChanged() {
    if (glance != null) {
      glance.cancel();
    }
    if (controller.leading()) {
      glance = ports.scheduler().after(GLANCE_NANOS, this::glance);
      planSoon();
    } else {
      lostAtNanos.clear();
    }
  }

  private void configurationChanged() {
    // The group also reports finished lists and changes of clusters; those change no rule.
    if (tables.edition() != plannedEdition) {
      planSoon();
    }
  }

  private void glance() {
    glance = ports.scheduler().after(GLANCE_NANOS, this::glance);
    checkDisks();
  }

  private void checkDisks() {
    if (controller.leading() && !diskVerdicts.equals(diskVerdicts(surveyor.survey()))) {
      planSoon();
    }
  }

  private void followUp() {
    if (controller.leading() && !followingUp) {
      followingUp = true;
      long delay = Math.max(FOLLOW_UP_NANOS, FOLLOW_UP_NANOS_PER_SHARD * map.states().size());
      ports.scheduler().after(delay, this::followUpNow);
    }
  }

  /**
   * A pass holds up this thread, which terms and clients are waiting for, and while much is under
   * way it finds no move that it can afford. So it waits for that to end, or to stand still.
   */
  private void followUpNow() {
    followingUp = false;
    if (mapChanged
        && ++putOff < MAX_PUT_OFF
        && map.states().stream().filter(Progress::underWay).count() > FEW_SHARDS) {
      mapChanged = false;
      followUp();
    } else {
      putOff = 0;
      planSoon();
    }
  }

  private void planSoon() {
    if (controller.leading()) {
      markAllDue();
      planAfter(0);
    }
  }

  private void markAllDue() {
    // The directory's turn is last, as only new and roaming names wait for it.
    for (Table table : tables.all().reversed()) {
      due.add(table.number());
      turns.add(table.number());
    }
  }

  private void planAfter(long delayNanos) {
    // Knowing half of a lost rack, it would pick substitutes from the other half.
    if (!busy && controller.leading() && !turns.isEmpty() && !health.callingRoll()) {
      busy = true;
      ports.scheduler().after(delayNanos, () -> plan().whenDone(_ -> finished(), _ -> failed()));
    }
  }

  private void finished() {
    busy = false;
    planAfter(BREATH_NANOS);
  }

  private void failed() {
    ports.probe().count("layout_plan_refused");
    busy = false;
    markAllDue();
    planAfter(FOLLOW_UP_NANOS);
  }

  private Async<?> plan() {
    long version = group.configuration().getVersion();
    if (!controller.leading()) {
      return Async.DONE;
    }
    if (version < orders.plannedVersion()) {
      // Planning by older rules than the last leader's would undo its work, and could break newer.
      ports.probe().count("layout_leader_behind");
      return group.catchUp(orders.plannedVersion());
    }
    if (version > orders.plannedVersion()) {
      return orders.commit(LayoutCommand.newBuilder().setPlannedVersion(version));
    }
    plannedEdition = tables.edition();
    List<ShardPlacement> changes = changes(surveyor.survey());
    return changes.isEmpty() ? Async.DONE : map.place(changes);
  }

  private List<ShardPlacement> changes(HostSurvey survey) {
    diskVerdicts = diskVerdicts(survey);
    noteLosses(survey);
    var terrain = new Terrain(survey, roster, orders.drained(), map);
    var budget = new MoveBudget(map.states(), !orders.paused() && terrain.everyDiskKnown());
    var changes = new ArrayList<ShardPlacement>();
    // Clients are served between turns. A turn also reads the whole map, so there are few of them.
    int allowance = Math.max(SHARDS_PER_TURN, map.states().size() / MAX_TURNS);
    for (int left = turns.size(); left > 0 && allowance > 0; left--) {
      Table table = tables.find(turns.removeFirst());
      if (table != null) {
        changes.addAll(takeTurn(table, terrain, budget));
        allowance -= controller.shardCount();
      }
    }
    if (budget.exceeded()) {
      ports.probe().count("layout_move_put_off");
    }
    return changes;
  }

  private Collection<ShardPlacement> takeTurn(Table table, Terrain terrain, MoveBudget budget) {
    Integer from = resumeAt.remove(table.number());
    // A pass that is under way is finished first; what changed meanwhile gets a pass after it.
    if (from == null) {
      due.remove(table.number());
    }
    var plan =
        new TablePlan(table, controller.shardCount(), terrain, budget::take, this::mayReturn);
    int stoppedAt = plan.conform(from == null ? 0 : from, EFFORT_LIMIT);
    int conforming = plan.changes().size();
    if (stoppedAt > 0) {
      ports.probe().count("layout_plan_sliced");
      resumeAt.put(table.number(), stoppedAt);
    } else if (conforming == 0) {
      plan.balance();
    }
    if (stoppedAt > 0 || due.contains(table.number())) {
      turns.add(table.number());
    }
    log(table, plan, conforming);
    return plan.changes();
  }

  private void log(Table table, TablePlan plan, int conforming) {
    if (plan.changes().isEmpty()) {
      return;
    }
    // Balancing goes a few shards at a time, many times a second.
    LOG.atLevel(conforming > 0 ? Level.INFO : Level.DEBUG)
        .log(
            "placing {} shards of {} anew, {}",
            plan.changes().size(),
            table.name(),
            conforming > 0 ? "as rules or hosts have changed" : "for balance");
    plan.changes().stream()
        .map(ShardPlacement::getUnmet)
        .filter(unmet -> !unmet.isEmpty())
        .findFirst()
        .ifPresent(
            unmet -> {
              ports.probe().count("layout_rules_unmet");
              LOG.warn("writes are refused for {}", unmet);
            });
  }

  private void noteLosses(HostSurvey survey) {
    for (SurveyedHost host : survey.getHostsList()) {
      if (host.getWhyUnusable().isEmpty()) {
        lostAtNanos.remove(host.getName());
      } else if (lostAtNanos.putIfAbsent(host.getName(), ports.scheduler().nowNanos()) == null) {
        ports.scheduler().after(GRACE_NANOS, this::planSoon);
      }
    }
  }

  private boolean mayReturn(String host) {
    Long lostAt = lostAtNanos.get(host);
    return lostAt != null && ports.scheduler().nowNanos() - lostAt < GRACE_NANOS;
  }

  /** All that the readings decide. Free space changes all the time; this seldom does. */
  private List<Object> diskVerdicts(HostSurvey survey) {
    var verdicts = new ArrayList<Object>();
    List<Rule> rules =
        tables.all().stream()
            .flatMap(table -> table.policy().rules().stream())
            .filter(rule -> rule.tag().equals(Site.FREEDISK))
            .toList();
    for (SurveyedHost host : survey.getHostsList()) {
      verdicts.add(host.hasDisk());
      verdicts.add(host.getDisk().getExhausted());
      verdicts.add(host.getDisk().getFullTablesList());
      Site site = Terrain.withDisk(Site.of(host.getName(), Map.of()), host);
      for (Rule rule : rules) {
        for (double margin : Terrain.MARGINS) {
          verdicts.add(rule.group(site.withHeadroom(margin)));
        }
      }
    }
    return verdicts;
  }
}
