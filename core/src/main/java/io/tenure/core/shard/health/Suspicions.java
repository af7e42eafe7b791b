package io.tenure.core.shard.health;

import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.HostHealth;
import io.tenure.core.shard.ShardMapMachine;
import io.tenure.core.shard.Terms;
import io.tenure.core.shard.health.Prober.Finding;
import io.tenure.core.wire.PeerComplaint;
import io.tenure.core.wire.ShardMember;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the controller's leader: turns complaints into blame. It first tries the accused itself, since
 * a half-connected host accuses healthy ones. Nothing safe depends on being right.
 */
public final class Suspicions implements HostHealth {
  private static final Logger LOG = LoggerFactory.getLogger(Suspicions.class);
  private static final long HEARING_NANOS = Duration.ofMillis(450).toNanos();
  private static final long FIRST_BAN_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MAX_DOUBLINGS = 4;
  private static final long FORGIVEN_AFTER_NANOS = Duration.ofMinutes(1).toNanos();

  private record Blame(Peer process, String reason) {}

  private record Strikes(int doublings, long atNanos) {}

  private final Ports ports;
  private final Prober prober;
  private final Controller controller;
  private final Roster roster;
  private final ShardMapMachine map;
  private final Map<String, Blame> blamed = new HashMap<>();
  private final Map<String, Strikes> strikes = new HashMap<>();
  private final Congestion congestion = new Congestion();
  private final Disputes disputes;
  private final List<Runnable> listeners = new ArrayList<>();
  private int yetToAnswer;

  public Suspicions(
      Ports ports, Messenger messenger, Controller controller, Roster roster, ShardMapMachine map) {
    this.ports = ports;
    this.map = map;
    prober = new Prober(ports.scheduler(), messenger, controller);
    this.controller = controller;
    this.roster = roster;
    disputes = new Disputes(controller::graceNanos);
    messenger.on(PeerComplaint.class, Messenger.Scope.CLUSTER, this::hear);
    roster.onChange(this::announce);
    controller.onLeadership(this::takeOffice);
  }

  @Override
  public @Nullable String whyUnusable(String name) {
    Roster.Host host = roster.host(name);
    if (host == null) {
      return "it is not on the roster";
    }
    if (!host.up()) {
      return "it is down";
    }
    Blame blame = blamed.get(name);
    return blame != null && blame.process().equals(host.peer()) ? blame.reason() : null;
  }

  @Override
  public boolean callingRoll() {
    return yetToAnswer > 0;
  }

  @Override
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** Whatever took the last leader may have taken others, and the complaints went to it. */
  private void takeOffice() {
    if (controller.leading()) {
      List<Roster.Host> up = roster.hosts().stream().filter(Roster.Host::up).toList();
      yetToAnswer += up.size();
      up.forEach(
          host -> blameIfGone(host.peer(), prober.callName(host.peer())).always(this::tried));
    }
  }

  private void tried() {
    if (--yetToAnswer == 0) {
      announce();
    }
  }

  private void hear(Peer reporter, PeerComplaint complaint) {
    if (!controller.leading() || !usable(reporter.name())) {
      return;
    }
    for (ShardMember member : complaint.getResetList()) {
      Peer accused = Terms.running(member, roster);
      if (accused != null && usable(accused.name())) {
        blameIfGone(accused, prober.probe(accused));
      }
    }
    hearOfSlow(reporter, complaint.getStuckList(), true);
    // With nobody to take a late host's place, blaming it would turn slow writes into refused ones.
    if (complaint.getLateCount() > 0 && hasSpareHost()) {
      hearOfSlow(reporter, complaint.getLateList(), false);
    }
  }

  private void hearOfSlow(Peer reporter, List<ShardMember> slow, boolean stuck) {
    for (ShardMember member : slow) {
      Peer accused = Terms.running(member, roster);
      if (accused != null && usable(accused.name())) {
        congestion.add(reporter.name(), accused.name(), ports.scheduler().nowNanos());
        checkLate(reporter, accused, stuck);
      }
    }
  }

  private Async<Finding> blameIfGone(Peer accused, Async<Finding> finding) {
    finding.always(
        () -> {
          if (finding.now() == Finding.GONE) {
            blame(accused, "its process is gone");
          }
        });
    return finding;
  }

  private void checkLate(Peer reporter, Peer accused, boolean stuck) {
    Async<Finding> finding = prober.probe(accused);
    finding.always(
        () -> {
          if (!stuck
              && finding.now() != Finding.GONE
              && congestion.widespread(roster.hosts().size(), ports.scheduler().nowNanos())) {
            ports.probe().count("shard_lateness_put_down_to_load");
            return;
          }
          switch (finding.now()) {
            case GONE -> blame(accused, "its process is gone");
            case SILENT -> blameIfFew(accused, "it is late to answer or to sync");
            case ANSWERS -> {
              if (!stuck && disputes.graceNanos(reporter.name(), accused.name()) > 0) {
                ports.probe().count("shard_lateness_put_down_to_strain");
                return;
              }
              if (disputes.isEmpty()) {
                ports.scheduler().after(HEARING_NANOS, this::settleDisputes);
              }
              disputes.add(reporter.name(), accused.name(), ports.scheduler().nowNanos());
            }
          }
        });
  }

  private void settleDisputes() {
    String name;
    while ((name = disputes.commonFactor(this::usable, HEARING_NANOS / 2)) != null) {
      Roster.Host host = roster.host(name);
      if (host == null || !blameIfFew(host.peer(), "replication to or from it is late")) {
        break;
      }
      ports.probe().count("shard_common_factor_blamed");
    }
    disputes.dropLapsed(ports.scheduler().nowNanos(), HEARING_NANOS / 2);
    if (!disputes.isEmpty()) {
      ports.scheduler().after(HEARING_NANOS, this::settleDisputes);
    }
  }

  /** When many hosts are slow the cause is load, and replacing them would add to it. */
  private boolean blameIfFew(Peer process, String reason) {
    List<Roster.Host> up = roster.hosts().stream().filter(Roster.Host::up).toList();
    long already = up.stream().filter(host -> !usable(host.peer().name())).count();
    return already < Math.max(1, (up.size() + 2) / 3) && blame(process, reason);
  }

  private boolean blame(Peer process, String reason) {
    String name = process.name();
    if (!usable(name) || Terms.running(Terms.member(process), roster) == null) {
      return false;
    }
    long now = ports.scheduler().nowNanos();
    Strikes last = strikes.get(name);
    int doublings =
        last == null || now - last.atNanos() > FORGIVEN_AFTER_NANOS
            ? 0
            : Math.min(MAX_DOUBLINGS, last.doublings() + 1);
    strikes.put(name, new Strikes(doublings, now));
    var blame = new Blame(process, reason);
    blamed.put(name, blame);
    LOG.warn("Replacing {} in its shards: {}", process, reason);
    ports.probe().count("shard_host_blamed");
    ports.scheduler().after(FIRST_BAN_NANOS << doublings, () -> reconsider(blame));
    announce();
    return true;
  }

  private void reconsider(Blame blame) {
    Peer process = blame.process();
    if (!controller.leading() || Terms.running(Terms.member(process), roster) == null) {
      lift(blame);
      return;
    }
    Async<Finding> finding = prober.probe(process);
    finding.always(
        () -> {
          if (finding.now() == Finding.ANSWERS) {
            LOG.info("{} answers again, and may rejoin its shards", process);
            lift(blame);
          } else {
            ports.scheduler().after(FIRST_BAN_NANOS, () -> reconsider(blame));
          }
        });
  }

  private void lift(Blame blame) {
    if (blamed.remove(blame.process().name(), blame)) {
      announce();
    }
  }

  private boolean hasSpareHost() {
    return roster.hosts().stream()
        .filter(host -> usable(host.peer().name()))
        .skip(map.mostReplicas())
        .findAny()
        .isPresent();
  }

  private void announce() {
    listeners.forEach(Runnable::run);
  }
}
