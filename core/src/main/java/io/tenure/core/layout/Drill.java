package io.tenure.core.layout;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.controller.Roster;
import io.tenure.core.layout.Tables.Table;
import io.tenure.core.wire.HostSurvey;
import io.tenure.core.wire.SurveyedHost;
import java.util.List;

/**
 * Has a voter plan for the loss of its own rack a few times, and throws the plans away. Calls wait
 * for such a plan when a host is really lost, and Java runs it many times slower until it has been
 * compiled. See journal/failover.md for what that gains.
 */
final class Drill {
  private static final long GAP_NANOS = SECONDS.toNanos(2);
  private static final int ROUNDS = 4;

  private final Premises known;
  private boolean begun;

  Drill(Premises known) {
    this.known = known;
    known.roster().onChange(this::consider);
    known.map().onChange(_ -> consider());
  }

  private void consider() {
    if (!begun
        && !known.map().states().isEmpty()
        && known.roster().voters().contains(known.ports().self().name())) {
      begun = true;
      runLater(ROUNDS);
    }
  }

  private void runLater(int rounds) {
    known.ports().scheduler().after(GAP_NANOS, () -> run(rounds));
  }

  private void run(int rounds) {
    Roster.Host own = known.roster().host(known.ports().self().name());
    List<Table> some = known.tables().all().stream().limit(3).toList();
    if (rounds == 0 || own == null || some.isEmpty()) {
      return;
    }
    HostSurvey.Builder survey = known.surveyor().survey().toBuilder();
    for (SurveyedHost.Builder host : survey.getHostsBuilderList()) {
      Roster.Host listed = known.roster().host(host.getName());
      if (listed != null && listed.rack().equals(own.rack())) {
        host.setWhySick("this is a drill");
      }
    }
    Turn turn = known.turn(some, Absences.Outlook.NOBODY, Ramp.Ages.ALL_WARM, true);
    known
        .onTerrain(survey.build(), terrain -> turn.take(terrain, false, false))
        .always(() -> runLater(rounds - 1));
  }
}
