package io.tenure.core.layout;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.controller.Controller;
import io.tenure.core.controller.StateMachine;
import io.tenure.core.port.Release;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.HostAbsences;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Since when each host has been down or set aside. Every host keeps this, or each new leader would
 * begin the wait for it again. The leader logs how far the waits have got, for hosts that restart.
 */
final class Absences implements StateMachine<HostAbsences, HostAbsences, HostAbsences> {
  /** How long a host may be away before its replicas are rebuilt. */
  static final long GRACE_NANOS = SECONDS.toNanos(60);

  private static final long LOG_EVERY_NANOS = SECONDS.toNanos(4);
  private static final HostAbsences NONE = HostAbsences.getDefaultInstance();

  private final Scheduler scheduler;
  private final Controller controller;
  private final Supplier<List<String>> absent;
  private final Function<HostAbsences, Async<HostAbsences>> commit;
  private Map<String, Long> sinceNanos = Map.of();
  private HostAbsences logged = NONE;

  Absences(Scheduler scheduler, Controller controller, Supplier<List<String>> absent) {
    this.scheduler = scheduler;
    this.controller = controller;
    this.absent = absent;
    commit = controller.register("absences", this, NONE, NONE, NONE);
  }

  /** The hosts have changed. */
  void note() {
    note(NONE);
  }

  /** Zero, unless it is known to have been away before now. */
  long awayNanos(String host) {
    long now = scheduler.nowNanos();
    return now - sinceNanos.getOrDefault(host, now);
  }

  /** On the leader, from time to time. */
  void logIfDue() {
    var current = HostAbsences.newBuilder();
    boolean due = !sinceNanos.keySet().containsAll(logged.getAwayNanosMap().keySet());
    for (String host : sinceNanos.keySet()) {
      long known = logged.getAwayNanosOrDefault(host, 0);
      due |= known < GRACE_NANOS && awayNanos(host) - known >= LOG_EVERY_NANOS;
      current.putAwayNanos(host, awayNanos(host));
    }
    if (due && controller.clusterRuns(since())) {
      var _ = commit.apply(current.build());
    }
  }

  private void note(HostAbsences atLeast) {
    var since = new LinkedHashMap<String, Long>();
    for (String host : absent.get()) {
      long away = Math.max(awayNanos(host), atLeast.getAwayNanosOrDefault(host, 0));
      since.put(host, scheduler.nowNanos() - away);
    }
    sinceNanos = since;
  }

  @Override
  public HostAbsences apply(long position, HostAbsences command) {
    restore(command);
    return NONE;
  }

  @Override
  public HostAbsences snapshot() {
    return logged;
  }

  @Override
  public void restore(HostAbsences snapshot) {
    logged = snapshot;
    note(snapshot);
  }

  @Override
  public void recovered(long position) {}

  @Override
  public Release since() {
    return Release.V0_3_1;
  }
}
