package io.tenure.core.config;

import io.tenure.core.config.GroupView.Held;
import io.tenure.core.config.change.DrainedFacts;
import io.tenure.core.config.change.Handovers;
import io.tenure.core.config.change.Rebuilds;
import io.tenure.core.config.change.Seats;
import io.tenure.core.controller.Roster;
import io.tenure.core.gossip.Knowledge;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.rpc.SharedRuns;
import io.tenure.core.wire.ClusterCard;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.PendingRebuild;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.SurveyReply;
import io.tenure.core.wire.SurveyRequest;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;

/** Asks the clusters how they stand, for an operator, and answers the same for this one. */
final class GroupSurveyor {
  private static final int NAMED_HOSTS = 20;

  private final Parts parts;

  private final VersionAcceptor acceptor;
  private final LeaseGrantor grantor;
  private final SeatLeases standing;
  private final ColdStart coldStart;

  /** A disk may have been rolled back or wiped, so a process starts out unsure of its version. */
  private boolean caughtUp;

  private Function<List<ObjectClass>, Async<List<Integer>>> savingTables = _ -> Async.of(List.of());

  private Supplier<List<Integer>> lostTables = List::of;

  /** Each goes through every shard. */
  private final SharedRuns<List<Integer>> counts;

  GroupSurveyor(
      Parts parts,
      VersionAcceptor acceptor,
      LeaseGrantor grantor,
      SeatLeases standing,
      ColdStart coldStart) {
    this.parts = parts;
    this.acceptor = acceptor;
    this.grantor = grantor;
    this.standing = standing;
    this.coldStart = coldStart;
    counts = new SharedRuns<>(parts.scheduler(), () -> 0, () -> savingTables.apply(List.of()));
    parts
        .calls()
        .serveAtLeader(SurveyRequest.class, SurveyReply.class, SurveyRequest::getTo, this::answer);
  }

  /**
   * Never refused. A cluster that is neither joined nor named is not waited for if it seems dark,
   * since that is how every cluster ends.
   */
  Async<GroupSurvey> survey(List<String> named) {
    return survey(named, List.of());
  }

  /** The same, and whether each could save these classes. */
  Async<GroupSurvey> survey(List<String> named, List<ObjectClass> planned) {
    return askAll(worthAsking(named), SurveyRequest.newBuilder().addAllPlanned(planned));
  }

  private Set<Long> worthAsking(List<String> named) {
    var asked = new TreeSet<>(Seats.clusters(Seats.joined(parts.held().get())));
    for (ClusterCard card : parts.knowledge().cards().all()) {
      if (named.contains(card.getName()) || !parts.contacts().seemsDark(card.getId())) {
        asked.add(card.getId());
      }
    }
    return asked;
  }

  /** This host's configuration, once it is known to be no earlier than any that it had before. */
  Async<Configuration> current() {
    if (caughtUp) {
      return Async.of(parts.held().get());
    }
    if (parts.clusterId() == 0) {
      return Async.refused(unformed());
    }
    // A first configuration comes from the host's own cluster, whatever the others have.
    Set<Long> asked =
        parts.held().version() == 0 ? Set.of(parts.clusterId()) : worthAsking(List.of());
    // Every host of the group may ask this at once.
    return askAll(asked, SurveyRequest.newBuilder().setWithoutEvidence(true))
        .map(
            survey -> {
              if (!survey.caughtUp()) {
                throw new Refusal(
                    ErrorCode.UNAVAILABLE,
                    ("%s has version %d on its disk, and too few clusters have answered since it"
                            + " started to tell whether that is the latest; see 'tenure status'")
                        .formatted(parts.ports().self(), parts.held().version()),
                    1_000);
              }
              return parts.held().get();
            });
  }

  /** Whether the joined clusters show that no later version had been made when this was called. */
  Async<Boolean> holdsLatest() {
    var verdict = new Async<Boolean>();
    Map<Long, SurveyReply> replies = new TreeMap<>();
    var asked = new ArrayList<Async<Done>>();
    for (Seat seat : Seats.joined(parts.held().get())) {
      var request = SurveyRequest.newBuilder().setTo(seat.getClusterId()).setWithoutEvidence(true);
      Async<Done> over = ask(request.build(), replies);
      over.always(
          () -> {
            if (showNothingLater(replies)) {
              verdict.complete(true);
            }
          });
      asked.add(over);
    }
    Async.all(asked).always(() -> verdict.complete(showNothingLater(replies)));
    return verdict;
  }

  void reportSavingTables(Function<List<ObjectClass>, Async<List<Integer>>> tables) {
    savingTables = tables;
  }

  void reportLostTables(Supplier<List<Integer>> tables) {
    lostTables = tables;
  }

  static Refusal unformed() {
    return new Refusal(
        ErrorCode.UNAVAILABLE,
        "this host belongs to no cluster yet; check its --join, or run 'tenure cluster init' first",
        1_000);
  }

  private Async<GroupSurvey> askAll(Set<Long> asked, SurveyRequest.Builder request) {
    Map<Long, SurveyReply> replies = new TreeMap<>();
    return Async.each(asked, cluster -> ask(request.setTo(cluster).build(), replies))
        .then(all -> catchUp(replies))
        .map(
            done -> {
              caughtUp |= showNothingLater(replies);
              Knowledge known = parts.knowledge();
              return new GroupSurvey(
                  Held.of(known),
                  known.cards().copy(),
                  parts.nowNanos(),
                  new TreeMap<>(replies),
                  caughtUp);
            });
  }

  /** As for {@link Standing}: a later version needs a majority's votes, so any half would know. */
  private boolean showNothingLater(Map<Long, SurveyReply> replies) {
    long version = parts.held().version();
    List<Long> voters =
        version == 0
            ? List.of(parts.clusterId())
            : Seats.clusters(Seats.joined(parts.held().get()));
    List<SurveyReply> agreeing =
        voters.stream()
            .map(replies::get)
            .filter(reply -> reply != null && !reply.getAbstains())
            .filter(reply -> reply.getVersion() + (reply.getHoldsVote() ? 1 : 0) <= version)
            .toList();
    long sure = agreeing.stream().filter(reply -> !reply.getColdStart()).count();
    return 2 * sure >= voters.size()
        && (version == 0 || replies.values().stream().allMatch(r -> r.getVersion() <= version));
  }

  private Async<Done> ask(SurveyRequest request, Map<Long, SurveyReply> replies) {
    long cluster = request.getTo();
    return parts
        .calls()
        .ask(cluster, request, SurveyReply.class)
        .handle(
            reply -> {
              replies.put(cluster, reply);
              parts.gossip().absorb(reply.getNews());
              return Async.DONE;
            },
            dark -> Async.DONE);
  }

  private Async<Done> catchUp(Map<Long, SurveyReply> replies) {
    long latest = replies.values().stream().mapToLong(SurveyReply::getVersion).max().orElse(0);
    return acceptor.catchUp(latest).orElse(Done.DONE);
  }

  private Async<SurveyReply> answer(SurveyRequest request) {
    return request.getWithoutEvidence()
        ? Async.of(reply().setEvidence(SurveyReply.Evidence.getDefaultInstance()).build())
        : (request.getPlannedCount() == 0
                ? counts.join()
                : savingTables.apply(request.getPlannedList()))
            .map(tables -> reply().setEvidence(evidence().addAllSavingTables(tables)).build());
  }

  private SurveyReply.Builder reply() {
    Configuration configuration = acceptor.configuration();
    long version = configuration.getVersion();
    List<String> lagging = grantor.lagging(version);
    List<Roster.Host> hosts = parts.roster().hosts();
    var news = parts.knowledge().news().setSettled(parts.knowledge().settled());
    ClusterCard card = parts.knowledge().cards().get(parts.clusterId());
    if (card != null) {
      news.addCards(card);
    }
    Seat seat = Seats.of(configuration, parts.clusterId());
    return SurveyReply.newBuilder()
        .setVersion(version)
        .setNews(news)
        .setLeases(LeaseSettings.of(parts.settings()))
        .setHosts(hosts.size())
        .setHostsUpToDate(
            (int) hosts.stream().filter(host -> grantor.upToDate(host.peer(), version)).count())
        .addAllLagging(lagging.subList(0, Math.min(NAMED_HOSTS, lagging.size())))
        .setNewLeader(grantor.isNew())
        .addAllHeard(
            parts.knowledge().cards().all().stream()
                .map(ClusterCard::getId)
                .filter(id -> !parts.contacts().seemsDark(id))
                .toList())
        .setMayHaveForgotten(mayHaveForgotten(configuration))
        .setHoldsVote(acceptor.state().hasVote())
        .setAbstains(acceptor.abstains())
        .setColdStart(!coldStart.isOpen())
        .setDoubt(coldStart.settled().isDone() ? coldStart.doubt() : "")
        .setHasStanding(seat != null && standing.leftNanos(seat.getId(), parts.nowNanos()) > 0);
  }

  private boolean mayHaveForgotten(Configuration configuration) {
    PendingRebuild pending = parts.controller().rebuild().pending();
    return pending != null
        && (pending.getRolledBack() || !pending.getUnchanged())
        && Rebuilds.begunIn(configuration, parts.clusterId(), pending.getEra()) == null;
  }

  private SurveyReply.Evidence.Builder evidence() {
    Configuration configuration = acceptor.configuration();
    // Facts speak of the lists of the version that this host has synced, which may be another.
    boolean inStep = configuration.getVersion() == parts.held().version();
    DrainedFacts synced = parts.knowledge().syncedFacts();
    return SurveyReply.Evidence.newBuilder()
        .addAllLostTables(lostTables.get())
        .addAllNeeded(
            Handovers.needed(
                configuration, (chain, list) -> inStep && synced.finished(chain, list)));
  }
}
