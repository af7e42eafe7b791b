package io.tenure.core.config;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.config.change.NextConfiguration;
import io.tenure.core.config.change.Seats;
import io.tenure.core.gossip.Lineage;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.HostRollCall;
import io.tenure.core.wire.RollCall;
import io.tenure.core.wire.RollCallReply;
import io.tenure.core.wire.SurveyReply;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/**
 * Settles a vote that was open when a majority forgot theirs. It may have lost to a version that
 * went with the lost hosts, so it cannot be finished under that number. But it may have won, and
 * then only its proposer need know. So every host is asked, and if none has the outcome, a version
 * with a skipped number and no change takes its place.
 */
final class OrphanedVotes {
  private static final long HOST_NANOS = SECONDS.toNanos(1);
  private static final long CLUSTER_NANOS = SECONDS.toNanos(3);

  private final Parts parts;
  private final VersionAcceptor acceptor;
  private final VersionProposer proposer;
  private final GroupSurveyor surveyor;
  private List<String> awaited = List.of();
  private long awaitedAfter;

  OrphanedVotes(
      Parts parts, VersionAcceptor acceptor, VersionProposer proposer, GroupSurveyor surveyor) {
    this.parts = parts;
    this.acceptor = acceptor;
    this.proposer = proposer;
    this.surveyor = surveyor;
    parts
        .calls()
        .serveAtLeader(RollCall.class, RollCallReply.class, RollCall::getTo, this::askHosts);
    parts
        .messenger()
        .serve(HostRollCall.class, Messenger.Scope.CLUSTER, (_, call) -> Async.of(answer(call)));
  }

  /** Stands for a host among the clusters that an operator has said are off for good. */
  static long idOf(String host) {
    return Ids.hash(host);
  }

  /** The silent hosts that the last roll call for the version after this one had no word for. */
  List<String> awaited(Configuration base) {
    return awaitedAfter == base.getVersion() ? awaited : List.of();
  }

  /**
   * What to vote for, given the latest value that anybody has voted for. The clusters must have
   * promised a later ballot, so that no host can come to know the outcome after it has answered.
   *
   * @param clusters all that may have heard the outcome
   */
  Async<Configuration> settle(Configuration base, Configuration voted, Collection<Long> clusters) {
    if (Lineage.previous(voted) != voted.getVersion() - 1 || !canAsk(clusters)) {
      return Async.of(voted);
    }
    return surveyor
        .survey(List.of())
        .then(
            survey ->
                survey.mayHaveForgottenVersions()
                    ? askAll(base, clusters).map(all -> inPlaceOf(base, voted, survey, all))
                    : Async.of(voted));
  }

  /** Empty unless such a vote waits for them. */
  Async<List<String>> silentHosts(Configuration base, Collection<Long> clusters) {
    return surveyor
        .survey(List.of())
        .then(
            survey ->
                canAsk(clusters)
                        && survey.mayHaveForgottenVersions()
                        && survey.replies().values().stream().anyMatch(SurveyReply::getHoldsVote)
                    ? askAll(base, clusters).map(RollCallReply::getSilentList)
                    : Async.of(List.of()));
  }

  private boolean canAsk(Collection<Long> clusters) {
    return parts.knowledge().cards().leastRelease(clusters).atLeast(Release.V0_5);
  }

  private Configuration inPlaceOf(
      Configuration base, Configuration voted, GroupSurvey survey, RollCallReply hosts) {
    if (hosts.getMayKnowOutcome()) {
      throw new Refusal(ErrorCode.UNAVAILABLE, "a host may be about to spread the outcome");
    }
    awaitedAfter = base.getVersion();
    awaited =
        hosts.getSilentList().stream()
            .filter(host -> !acceptor.state().getIgnoredList().contains(idOf(host)))
            .toList();
    if (!awaited.isEmpty()) {
      throw new Refusal(ErrorCode.UNAVAILABLE, awaited + " may know the outcome");
    }
    parts.count("configuration_vote_dropped");
    String comment =
        "a rebuild cut short the vote on '%s'; make that change again if you want it"
            .formatted(voted.getHistoryList().getLast().getSummary());
    var same = new ConfigChange.Inject(Seats.names(Seats.joined(base)), true, null);
    return NextConfiguration.of(base, same, survey, parts.entry("cluster recover", comment));
  }

  private Async<RollCallReply> askAll(Configuration base, Collection<Long> clusters) {
    var call = RollCall.newBuilder().setAfter(base.getVersion());
    return merged(
        clusters,
        id -> parts.calls().call(id, call.setTo(id).build(), RollCallReply.class, CLUSTER_NANOS));
  }

  private Async<RollCallReply> askHosts(RollCall call) {
    var question = HostRollCall.newBuilder().setAfter(call.getAfter()).build();
    return merged(parts.roster().hosts(), host -> ask(host.peer(), question));
  }

  private Async<RollCallReply> ask(Peer host, HostRollCall question) {
    return parts
        .messenger()
        .call(host.address(), question, RollCallReply.class, HOST_NANOS)
        .orElse(RollCallReply.newBuilder().addSilent(host.toString()).build());
  }

  private RollCallReply answer(HostRollCall call) {
    return RollCallReply.newBuilder()
        .setMayKnowOutcome(
            parts.held().received(call.getAfter() + 1)
                || acceptor.configuration().getVersion() > call.getAfter()
                || proposer.isCountingVotes())
        .build();
  }

  private static <T> Async<RollCallReply> merged(
      Collection<T> asked, Function<T, Async<RollCallReply>> ask) {
    return Async.each(asked, ask)
        .map(
            all -> {
              var sum = RollCallReply.newBuilder();
              all.forEach(sum::mergeFrom);
              return sum.build();
            });
  }
}
