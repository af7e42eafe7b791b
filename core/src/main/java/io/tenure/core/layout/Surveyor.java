package io.tenure.core.layout;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Delays;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.HostHealth;
import io.tenure.core.wire.DiskNotice;
import io.tenure.core.wire.HealthProbe;
import io.tenure.core.wire.HealthProbeReply;
import io.tenure.core.wire.HostSurvey;
import io.tenure.core.wire.HostSurveyRequest;
import io.tenure.core.wire.SurveyedHost;
import io.tenure.core.wire.Verdict;
import io.tenure.protocol.wire.ErrorCode;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gathers what only the leader knows of the hosts, their health and disks, and hands it out. */
final class Surveyor {
  private static final long NOTICE_LASTS_NANOS = SECONDS.toNanos(5);
  private static final long ASK_NANOS = SECONDS.toNanos(2);
  private static final long ELECTION_NANOS = SECONDS.toNanos(3);
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(100);
  private static final long CALL_NANOS = SECONDS.toNanos(1);

  /**
   * From so many hosts on, the office takes enough of the leader's machine to spare it primaries.
   */
  private static final int LARGE_CLUSTER = 48;

  private record Heard(Peer from, DiskNotice notice, long atNanos) {}

  private final Scheduler scheduler;
  private final Messenger messenger;
  private final Controller controller;
  private final Roster roster;
  private final HostHealth health;
  private final Map<String, Heard> notices = new HashMap<>();
  private Consumer<SurveyedHost> onNotice = _ -> {};

  Surveyor(
      Scheduler scheduler,
      Messenger messenger,
      Controller controller,
      Roster roster,
      HostHealth health) {
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.controller = controller;
    this.roster = roster;
    this.health = health;
    messenger.on(DiskNotice.class, Messenger.Scope.CLUSTER, this::hear);
    messenger.serve(
        HostSurveyRequest.class, Messenger.Scope.CLUSTER, (_, request) -> answer(request));
  }

  /** A leader that has been cut off would describe the cluster as it was. */
  private Async<HostSurvey> answer(HostSurveyRequest request) {
    if (!controller.leading()) {
      return Async.refused(leaderless());
    }
    if (!request.getCallVoters()) {
      return controller.confirmLeadership().map(_ -> survey());
    }
    return controller
        .callVoters()
        .then(
            voters -> {
              HostSurvey.Builder survey = survey().toBuilder().clearBrokenPaths();
              voters.forEach(
                  (name, answers) -> {
                    if (answers) {
                      survey.addAnsweringVoters(name);
                    } else {
                      survey.addSilentVoters(name);
                    }
                  });
              return controller
                  .paths()
                  .afterTrying(survey.getAnsweringVotersList())
                  .map(paths -> survey.addAllBrokenPaths(paths.all()).build());
            });
  }

  void onNotice(Consumer<SurveyedHost> listener) {
    onNotice = listener;
  }

  /** On the leader. */
  HostSurvey survey() {
    HostSurvey.Builder survey =
        HostSurvey.newBuilder()
            .setPosition(controller.position())
            .addAllBrokenPaths(controller.paths().ofCluster().all());
    Map<String, Double> leadShares = health.leadShares();
    roster.hosts().forEach(host -> survey.addHosts(survey(host.peer(), leadShares)));
    return survey.build();
  }

  private SurveyedHost survey(Peer host, Map<String, Double> leadShares) {
    String name = host.name();
    SurveyedHost.Builder entry = SurveyedHost.newBuilder().setName(name);
    boolean busyLeading =
        roster.hosts().size() >= LARGE_CLUSTER && host.address().equals(controller.leader());
    entry.setLeadRelief(busyLeading ? 1 : 1 - leadShares.getOrDefault(name, 1.0));
    String why = health.whyUnusable(name);
    if (why != null) {
      entry.setWhyUnusable(why);
    }
    Verdict verdict = health.verdict(name);
    if (verdict != null) {
      entry
          .setWhySick(verdict.getReason())
          .setSickness(verdict.getKind().name().toLowerCase(Locale.ROOT));
    }
    Roster.DiskReading reading = roster.disk(name);
    entry.setHeapBytes(reading == null ? 0 : reading.heapBytes());
    DiskNotice disk = disk(host);
    if (disk != null) {
      entry.setDisk(disk);
    }
    return entry.build();
  }

  /** From any host; completes once this host's state machines are as new as the survey. */
  Async<HostSurvey> fetch() {
    return fetch(HostSurveyRequest.getDefaultInstance());
  }

  /**
   * A survey in which only those hosts are usable that have answered since this call. The leader
   * takes a second or two to notice a loss, and an operator's script is quicker than that.
   */
  Async<HostSurvey> callRoll() {
    var request = HostSurveyRequest.newBuilder().setCallVoters(true).build();
    return fetchBy(scheduler.nowNanos() + ELECTION_NANOS, request)
        .then(
            survey ->
                Async.all(survey.getHostsList().stream().map(this::call).toList())
                    .map(hosts -> survey.toBuilder().clearHosts().addAllHosts(hosts).build()));
  }

  /** A drain itself changes the voters and the leader, and should not fail for that. */
  private Async<HostSurvey> fetchBy(long endNanos, HostSurveyRequest request) {
    return fetch(request)
        .recover(
            refusal ->
                endNanos - scheduler.nowNanos() > 0
                    ? Delays.after(scheduler, RETRY_NANOS).then(_ -> fetchBy(endNanos, request))
                    : Async.refused(refusal));
  }

  private Async<SurveyedHost> call(SurveyedHost surveyed) {
    Roster.Host host = roster.host(surveyed.getName());
    if (host == null || !surveyed.getWhyUnusable().isEmpty()) {
      return Async.of(surveyed);
    }
    SurveyedHost silent = surveyed.toBuilder().setWhyUnusable("it does not answer").build();
    return messenger
        .call(
            host.peer().address(),
            HealthProbe.getDefaultInstance(),
            HealthProbeReply.class,
            CALL_NANOS)
        .map(reply -> reply.getIncarnation() == host.peer().incarnation() ? surveyed : silent)
        .recover(_ -> Async.of(silent));
  }

  private Async<HostSurvey> fetch(HostSurveyRequest request) {
    Address leader = controller.leader();
    if (leader == null) {
      return Async.refused(leaderless());
    }
    return messenger
        .call(leader, request, HostSurvey.class, ASK_NANOS)
        .then(survey -> controller.catchUp(survey.getPosition()).map(_ -> survey))
        .recover(_ -> Async.refused(leaderless()));
  }

  private @Nullable DiskNotice disk(Peer host) {
    Heard heard = notices.get(host.name());
    if (heard != null
        && heard.from().equals(host)
        && scheduler.nowNanos() - heard.atNanos() < NOTICE_LASTS_NANOS) {
      return heard.notice();
    }
    Roster.DiskReading reading = roster.disk(host.name());
    return reading == null
        ? null
        : DiskNotice.newBuilder()
            .setFreeBytes(reading.freeBytes())
            .setCapacityBytes(reading.capacityBytes())
            .build();
  }

  private void hear(Peer from, DiskNotice notice) {
    Roster.Host host = roster.host(from.name());
    if (host != null && host.peer().equals(from)) {
      notices.put(from.name(), new Heard(from, notice, scheduler.nowNanos()));
      onNotice.accept(survey(from, Map.of()));
    }
  }

  private static Refusal leaderless() {
    return new Refusal(
        ErrorCode.UNAVAILABLE,
        "this cluster's controller has no leader that answers; try again",
        500);
  }
}
