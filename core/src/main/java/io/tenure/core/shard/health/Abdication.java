package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.controller.BrokenPaths;
import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Ports;
import io.tenure.core.wire.Verdict;
import java.util.List;

/**
 * Has a leader that was set aside hand its office to a healthy voter. Leases and every change of
 * terms go through the leader, and from a sick one all other hosts look sick too. A mildly slow
 * leader stays, since that may be the office itself, and would pass to its successor.
 */
final class Abdication {
  private static final long RETRY_NANOS = SECONDS.toNanos(1);

  private final Ports ports;
  private final Controller controller;
  private final Roster roster;
  private final Quarantine quarantine;
  private final VerdictMachine verdicts;
  private boolean waiting;

  Abdication(
      Ports ports,
      Controller controller,
      Roster roster,
      Quarantine quarantine,
      VerdictMachine verdicts) {
    this.ports = ports;
    this.controller = controller;
    this.roster = roster;
    this.quarantine = quarantine;
    this.verdicts = verdicts;
  }

  void listen() {
    verdicts.onChange(this::consider);
  }

  private void handOver() {
    List<String> well = roster.voters().stream().filter(quarantine::well).toList();
    List<String> quick =
        well.stream().filter(voter -> !verdicts.demotions().containsKey(voter)).toList();
    List<String> heirs = quick.isEmpty() ? well : quick;
    if (!heirs.isEmpty()) {
      BrokenPaths paths = controller.peers().brokenPaths();
      int fewest = heirs.stream().mapToInt(heir -> paths.of(heir).size()).min().orElseThrow();
      List<String> best = heirs.stream().filter(heir -> paths.of(heir).size() == fewest).toList();
      controller.handOver(best.get(ports.random().nextInt(best.size())));
    }
  }

  private void consider() {
    Verdict own = verdicts.of(ports.self().name());
    if (waiting || !controller.leading() || own == null || own.getMild()) {
      return;
    }
    // The successor must know the verdict, or it would have to reach it all over again.
    boolean ready = verdicts.saved();
    // An election is work for everyone, so the office does not go from hand to hand.
    boolean due = !quarantine.newInOffice() || own.getKind() == Verdict.Kind.STOPPING;
    if (ready && due) {
      handOver();
    }
    waiting = true;
    ports
        .scheduler()
        .after(
            ready ? RETRY_NANOS : Lateness.TICK_NANOS,
            () -> {
              waiting = false;
              consider();
            });
  }
}
