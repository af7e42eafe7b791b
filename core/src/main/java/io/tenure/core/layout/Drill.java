package io.tenure.core.layout;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Scheduler;
import io.tenure.core.shard.HostHealth;
import io.tenure.core.shard.ShardMap;
import io.tenure.core.shard.terms.Successor;
import io.tenure.core.wire.HostSurvey;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.SurveyedHost;
import io.tenure.placement.Cells;
import java.util.List;

/**
 * Has a voter plan for the loss of its own rack a few times, and throws the plans away. Calls wait
 * for such a plan when a host is really lost, and Java runs it many times slower until it has been
 * compiled. See journal/failover.md for what that gains.
 */
final class Drill {
  private static final long GAP_NANOS = SECONDS.toNanos(2);
  private static final int ROUNDS = 4;

  private final Scheduler scheduler;
  private final Controller controller;
  private final Roster roster;
  private final ShardMap map;
  private final Tables tables;
  private final Surveyor surveyor;
  private final HostHealth health;
  private final String self;
  private boolean begun;

  Drill(
      Ports ports,
      Controller controller,
      Roster roster,
      ShardMap map,
      Tables tables,
      Surveyor surveyor,
      HostHealth health) {
    scheduler = ports.scheduler();
    self = ports.self().name();
    this.controller = controller;
    this.roster = roster;
    this.map = map;
    this.tables = tables;
    this.surveyor = surveyor;
    this.health = health;
  }

  void watch() {
    roster.onChange(this::consider);
    map.onChange(_ -> consider());
  }

  private void consider() {
    if (!begun && !map.states().isEmpty() && roster.voters().contains(self)) {
      begun = true;
      scheduler.after(GAP_NANOS, () -> run(ROUNDS));
    }
  }

  private void run(int rounds) {
    Roster.Host own = roster.host(self);
    if (rounds == 0 || own == null || tables.all().isEmpty()) {
      return;
    }
    List<Roster.Host> hosts = roster.hosts();
    HostSurvey.Builder survey = surveyor.survey().toBuilder();
    for (SurveyedHost.Builder host : survey.getHostsBuilderList()) {
      Roster.Host listed = roster.host(host.getName());
      if (listed != null && listed.rack().equals(own.rack())) {
        host.setWhySick("this is a drill");
      }
    }
    List<ShardState> states = List.copyOf(map.states());
    var turn =
        new Turn(
            tables.all().stream().limit(3).map(table -> new Turn.Part(table, 0)).toList(),
            controller.shardCount(),
            Absences.Outlook.NOBODY,
            Ramp.Ages.ALL_WARM,
            true,
            new Successor(controller, roster, health)::issue);
    scheduler.elsewhere(
        () ->
            turn.take(
                new Terrain(survey.build(), hosts, List.of(), Cells.NONE, states),
                new MoveBudget(states, false, false, HostSurvey.getDefaultInstance())),
        _ -> scheduler.after(GAP_NANOS, () -> run(rounds - 1)));
  }
}
