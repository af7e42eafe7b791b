package io.tenure.core.controller;

import io.tenure.core.port.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** On the leader: the grace that each host asks for in its beats, and what it is given. */
final class Graces {
  /** A burst passes sooner than a host could be replaced and brought back. */
  private static final long BURST_NANOS = Duration.ofSeconds(15).toNanos();

  private record Asked(long nanos, long sinceNanos) {}

  private final Scheduler scheduler;
  private final Strain strain;
  private final Roster roster;
  private final Map<String, Asked> strained = new HashMap<>();

  Graces(Scheduler scheduler, Strain strain, Roster roster) {
    this.scheduler = scheduler;
    this.strain = strain;
    this.roster = roster;
  }

  void heard(String host, long nanos) {
    if (nanos == 0) {
      strained.remove(host);
    } else {
      strained.merge(
          host,
          new Asked(nanos, scheduler.nowNanos()),
          (earlier, _) -> new Asked(nanos, earlier.sinceNanos()));
    }
  }

  void forget() {
    strained.clear();
  }

  /** Everyone gets what a third of the hosts or half of the voters need. One host sets nothing. */
  void review() {
    List<Roster.Host> up = roster.hosts().stream().filter(Roster.Host::up).toList();
    strain.setClustersGrace(
        Math.max(
            sharedByMoreThan(up.size() / 3, up.stream().map(host -> host.peer().name())),
            sharedByMoreThan(roster.voters().size() / 2, roster.voters().stream())));
  }

  long commonNanos() {
    return strain.graceNanos();
  }

  long beforeDownNanos(String host) {
    return Math.max(commonNanos(), askedNanos(host));
  }

  /** A host that stays starved while the others keep up is better replaced. */
  long beforeBlameNanos(String host) {
    Asked asked = strained.get(host);
    boolean lasting = asked != null && scheduler.nowNanos() - asked.sinceNanos() > BURST_NANOS;
    return lasting ? commonNanos() : beforeDownNanos(host);
  }

  private long sharedByMoreThan(int count, Stream<String> hosts) {
    if (strained.size() <= count) {
      return 0;
    }
    long[] asked = hosts.mapToLong(this::askedNanos).sorted().toArray();
    return asked.length > count ? asked[asked.length - 1 - count] : 0;
  }

  private long askedNanos(String host) {
    Asked asked = strained.get(host);
    return asked == null ? 0 : asked.nanos();
  }
}
