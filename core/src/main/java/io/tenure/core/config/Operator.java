package io.tenure.core.config;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.Settings;
import io.tenure.core.config.change.Casualties;
import io.tenure.core.config.change.ChainIndex;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.Classes;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.config.change.Handovers;
import io.tenure.core.config.change.HeldBack;
import io.tenure.core.config.change.NextConfiguration;
import io.tenure.core.config.change.Seats;
import io.tenure.core.config.change.Surroundings;
import io.tenure.core.gossip.Cards;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Delays;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterCard;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.PastChange;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.SurveyReply;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an operator can do at any host: change the configuration, and see how the group stands. */
public final class Operator {
  private static final int MAX_COMMENT = 500;
  private static final long DISCOVERY_NANOS = SECONDS.toNanos(3);
  private static final long SETTLING_NANOS = SECONDS.toNanos(1);

  private final Parts parts;
  private final GroupSurveyor surveyor;
  private final Settlement settlement;
  private final VersionProposer proposer;
  private final Belonging belonging;
  private final Founding founding;

  Operator(
      Parts parts,
      GroupSurveyor surveyor,
      Settlement settlement,
      VersionProposer proposer,
      Belonging belonging) {
    this.parts = parts;
    this.surveyor = surveyor;
    this.settlement = settlement;
    this.proposer = proposer;
    this.belonging = belonging;
    founding = new Founding(parts, belonging);
  }

  /** Makes the first configuration, classes and all. {@code CONFLICT} if there already is one. */
  public Async<ChangeOutcome> found(List<String> clusters, List<ClassSpec> classes, String author) {
    return change(
        new ChangeRequest(new ConfigChange.Found(clusters, classes), 0L, "", author, false));
  }

  /** Completes once a majority of the new list has the version. */
  public Async<ChangeOutcome> change(ChangeRequest request) {
    return change(request, (_, _) -> Async.DONE);
  }

  /**
   * The same, with a last check of the caller's.
   *
   * @param review is shown the present version and the very one that would follow, and may refuse
   */
  public Async<ChangeOutcome> change(
      ChangeRequest request, BiFunction<Configuration, Configuration, Async<Done>> review) {
    List<String> named = request.change().clusters();
    return Async.attempt(() -> admit(request))
        .then(admitted -> Delays.until(parts.scheduler(), DISCOVERY_NANOS, () -> discovered(named)))
        .then(waited -> survey(request.change(), parts.nowNanos() + ColdStart.VERDICT_NANOS))
        .then(survey -> plan(request, survey, review));
  }

  /** Heirs and standbys are chosen once, so a new leader's verdict on its disks is waited for. */
  private Async<GroupSurvey> survey(ConfigChange change, long untilNanos) {
    return surveyor
        .survey(change.clusters(), Classes.needingStandbys(parts.held().get(), change.classes()))
        .then(
            survey ->
                survey.isUndecided() && parts.nowNanos() - untilNanos < 0
                    ? Delays.after(parts.scheduler(), ColdStart.RETRY_NANOS)
                        .then(_ -> survey(change, untilNanos))
                    : Async.of(survey));
  }

  /** This host's configuration. Refused while its disk may have put it back to an earlier one. */
  public Async<Configuration> current() {
    return surveyor.current();
  }

  public Async<GroupStatus> status() {
    return surveyor
        .survey(List.of())
        .map(survey -> new StatusReport(survey, parts.clusterId()).make(settlement.settled()));
  }

  /** Says whether a seat's cluster has just answered that it can save a class. */
  public Async<BiPredicate<Seat, ObjectClass>> savers() {
    return surveyor
        .survey(List.of())
        .map(survey -> (seat, type) -> survey.saves(seat.getClusterId(), type.getTable()));
  }

  /** Why each other joined cluster that does not serve just now is idle, by its name. */
  public Async<Map<String, String>> idleOthers() {
    return surveyor
        .survey(List.of())
        .map(
            survey ->
                Seats.joined(survey.configuration()).stream()
                    .filter(seat -> seat.getClusterId() != parts.clusterId())
                    .filter(seat -> !survey.serves(seat.getClusterId()))
                    .collect(
                        Collectors.toMap(
                            Seat::getCluster,
                            seat -> survey.whyIdle(seat.getClusterId()),
                            (first, _) -> first,
                            TreeMap::new)));
  }

  private Async<Done> admit(ChangeRequest request) {
    if (request.comment().length() > MAX_COMMENT) {
      throw new Refusal(ErrorCode.INVALID, "a comment has at most " + MAX_COMMENT + " characters");
    }
    if (request.change().clusters().size() > NextConfiguration.MAX_JOINED) {
      throw new Refusal(
          ErrorCode.INVALID, "a group has at most " + NextConfiguration.MAX_JOINED + " clusters");
    }
    if (parts.clusterId() == 0) {
      throw GroupSurveyor.unformed();
    }
    return Async.DONE;
  }

  /** Standbys and directory slots are chosen once, so the round trips are worth a short wait. */
  private boolean discovered(List<String> named) {
    List<String> joined = Seats.names(Seats.joined(parts.held().get()));
    if (joined.containsAll(named)) {
      return true;
    }
    Cards cards = parts.knowledge().cards();
    List<String> all = cards.all().stream().map(ClusterCard::getName).toList();
    List<Long> ids =
        cards.all().stream()
            .filter(card -> named.contains(card.getName()) || joined.contains(card.getName()))
            .map(ClusterCard::getId)
            .toList();
    return all.containsAll(named)
        && ids.stream().allMatch(a -> ids.stream().allMatch(b -> cards.measured(a, b).isPresent()));
  }

  private Async<ChangeOutcome> plan(
      ChangeRequest request,
      GroupSurvey survey,
      BiFunction<Configuration, Configuration, Async<Done>> review) {
    Configuration current = parts.held().get();
    if (current.getVersion() == 0) {
      belonging.requireNoneAhead(request, survey);
    }
    requireLatest(request.after(), current, survey);
    GroupRelease.requireNoneRefused(current, request.change().clusters(), survey);
    Configuration base =
        current.getVersion() > 0
            ? current
            : current.toBuilder().setLeases(LeaseSettings.of(parts.settings())).build();
    PastChange entry = parts.entry(request.author(), request.comment());
    // Choosing keepers and standbys takes tens of milliseconds, for which clients would wait.
    return Delays.elsewhere(
            parts.scheduler(),
            () -> {
              Configuration next = NextConfiguration.of(base, request.change(), survey, entry);
              return new ChangeOutcome(
                  next,
                  outOfReach(next, survey),
                  Casualties.of(next),
                  lastIndexes(next) - lastIndexes(base));
            })
        .then(
            outcome ->
                carryOut(request, base, outcome.configuration(), survey, review).map(_ -> outcome));
  }

  private static List<String> outOfReach(Configuration next, Surroundings world) {
    return Stream.concat(
            NextConfiguration.newlyStranded(next, world).stream(),
            HeldBack.in(next, new Handovers(next, world)).stream()
                .map(each -> "the " + each.describe()))
        .toList();
  }

  private Async<Done> carryOut(
      ChangeRequest request,
      Configuration base,
      Configuration next,
      GroupSurvey survey,
      BiFunction<Configuration, Configuration, Async<Done>> review) {
    requireLiveMajority("now joined", Seats.joined(base), survey);
    requireLiveMajority("that would be joined", Seats.joined(next), survey);
    requireSameTerms(next, survey);

    GroupRelease.requireNoneOlder(base, next, survey);
    Configuration grouped = base.toBuilder().setGroup(next.getGroup()).build();
    if (base.getVersion() == 0) {
      return founding
          .reach(next)
          .then(clusters -> request.dryRun() ? Async.DONE : decideFirst(grouped, next, clusters));
    }
    return settled(base, survey)
        .then(_ -> review.apply(base, next))
        .then(_ -> request.dryRun() ? Async.DONE : decide(grouped, next, () -> Async.DONE));
  }

  /** The promise binds the cluster that decides, so it must not come before that cluster's turn. */
  private Async<Done> decideFirst(Configuration blank, Configuration first, Set<Long> clusters) {
    return founding
        .bind(blank, clusters)
        .then(_ -> decide(blank, first, () -> founding.confirm(blank, clusters)));
  }

  private static void requireLatest(
      @Nullable Long after, Configuration current, GroupSurvey survey) {
    long version = current.getVersion();
    if (survey.replies().values().stream().anyMatch(reply -> reply.getVersion() > version)) {
      throw new Refusal(
          ErrorCode.UNAVAILABLE, "this host is behind and catching up; try again", 1_000);
    }
    if (after != null && after != version) {
      throw new Refusal(
          ErrorCode.CONFLICT,
          "the configuration is at version %d, not %d; see 'tenure config show' and decide again"
              .formatted(version, after));
    }
  }

  private static void requireLiveMajority(String which, List<Seat> seats, GroupSurvey survey) {
    List<Seat> idle = seats.stream().filter(seat -> !survey.serves(seat.getClusterId())).toList();
    if (!seats.isEmpty() && idle.size() * 2 >= seats.size()) {
      var reasons = new ArrayList<String>();
      List<Seat> dark = idle.stream().filter(seat -> !survey.answers(seat.getClusterId())).toList();
      if (!dark.isEmpty()) {
        reasons.add("there is no answer from " + Seats.listed(dark));
      }
      idle.stream()
          .filter(seat -> !dark.contains(seat))
          .forEach(
              seat -> reasons.add(seat.getCluster() + " " + survey.whyIdle(seat.getClusterId())));
      throw new Refusal(
          ErrorCode.UNAVAILABLE,
          "nothing was changed: a change needs a majority of the clusters %s (%s), and %s"
              .formatted(which, Seats.listed(seats), String.join("; ", reasons)),
          2_000);
    }
  }

  private static void requireSameTerms(Configuration next, GroupSurvey survey) {
    for (Seat seat : Seats.joined(next)) {
      SurveyReply reply = survey.replies().get(seat.getClusterId());
      if (seat.getJoinedVersion() == next.getVersion()
          && reply != null
          && !reply.getLeases().equals(next.getLeases())) {
        throw new Refusal(
            ErrorCode.INVALID,
            LeaseSettings.mismatch(seat.getCluster(), reply.getLeases(), next.getLeases()));
      }
    }
  }

  private static int lastIndexes(Configuration configuration) {
    return new ChainIndex(configuration)
        .all().stream()
            .map(ListChain::getListsList)
            .mapToInt(lists -> lists.getLast().getIndex())
            .sum();
  }

  /** A change that follows on the heels of another usually needs only a moment. */
  private Async<Done> settled(Configuration base, GroupSurvey survey) {
    long version = base.getVersion();
    BooleanSupplier ready = () -> settlement.settled() || parts.held().version() > version;
    List<String> lagging = survey.lagging();
    return Delays.until(parts.scheduler(), SETTLING_NANOS, ready)
        .map(
            inTime -> {
              if (inTime) {
                return Done.DONE;
              }
              long left =
                  Settings.outwaitNanos(LeaseSettings.standing(base))
                      - parts.held().heldForNanos(version);
              throw new Refusal(
                  ErrorCode.CHANGE_PENDING,
                  ("configuration %d has not yet reached every active host; waiting for %s. That"
                          + " ends by itself within %d s")
                      .formatted(
                          version,
                          lagging.isEmpty() ? "the clusters' reports" : String.join(", ", lagging),
                          NANOSECONDS.toSeconds(left) + 1),
                  1_000);
            });
  }

  private Async<Done> decide(
      Configuration base, Configuration next, Supplier<Async<Done>> lastCheck) {
    PastChange ours = next.getHistoryList().getLast();
    return proposer
        .propose(base, next, lastCheck)
        .then(
            decided -> {
              Async<Done> secured = proposer.secure(decided);
              if (!decided.getHistoryList().contains(ours)) {
                throw lostTo(decided);
              }
              return secured.recover(
                  few ->
                      Async.refused(
                          new Refusal(
                              ErrorCode.UNKNOWN,
                              "configuration %d is decided, but is not known to have spread: %s"
                                  .formatted(next.getVersion(), few.reason()))));
            });
  }

  private static Refusal lostTo(Configuration winner) {
    return new Refusal(
        ErrorCode.CONFLICT,
        "another change came first: version %d, '%s'; see 'tenure config show' and decide again"
            .formatted(winner.getVersion(), winner.getHistoryList().getLast().getSummary()));
  }
}
