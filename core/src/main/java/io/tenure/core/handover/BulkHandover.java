package io.tenure.core.handover;

import io.tenure.core.Settings;
import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Ports;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.ServedShards;
import io.tenure.core.record.Standby;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Shards;
import io.tenure.core.wire.Drained;
import io.tenure.core.work.Agenda;
import io.tenure.core.work.Work;
import io.tenure.core.work.WorkScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The bulk of a handover: for each {@link Cohort} of duties, sweeps the shards that this host
 * serves, and reports those that are through. Progress is kept in memory only; a new primary sweeps
 * again. A sweep that has yet to begin takes on the cohorts of later changes too, so that many
 * changes cost a shard few scans.
 */
public final class BulkHandover {
  private static final long TICK_NANOS = Duration.ofSeconds(1).toNanos();

  /** News comes in bursts, and each review goes through all duties. */
  private static final long REVIEW_NANOS = Duration.ofMillis(20).toNanos();

  /** Enough to fill the widest window of the {@link Pace}. */
  private static final int SHARDS_AT_ONCE = 64;

  /** Every host reports to one leader, so a report that says little or nothing new can wait. */
  private static final int TICKS_BETWEEN_REPORTS = 8;

  private final Ports ports;
  private final Settings settings;
  private final WorkScheduler work;
  private final Pace notices;
  private final ConfigView configView;
  private final Shards shards;
  private final ServedShards servedShards;
  private final Chores chores;
  private final HandoverTally tally;
  private final Coalesced review;
  private final List<Cohort> cohorts = new ArrayList<>(0);
  private Set<Duty> duties = Set.of();

  /** Shards that have come here since the last tick. */
  private final Set<PrimaryHandle> arrived = new LinkedHashSet<>();

  private record Task(PrimaryHandle primary, Cohort cohort) {}

  /** The cohorts whose sweeps need the same clusters, of which some may be dark. */
  private record Line(PrimaryHandle primary, List<Integer> readFrom) {}

  private final Map<Line, Sweep> unbegun = new HashMap<>();
  private final ShippingTurns turns = new ShippingTurns();

  private final Track ofObjects;

  /** It has other receivers, and later changes wait for it, so it must not wait for the objects. */
  private final Track ofDirectory;

  private final List<Track> tracks;
  private int takingUp;
  private int ticksToReport;
  private long advancesReported;

  public BulkHandover(
      Ports ports,
      Settings settings,
      WorkScheduler work,
      ConfigView configView,
      Shards shards,
      ServedShards servedShards,
      Chores chores,
      HandoverTally tally) {
    this.ports = ports;
    this.settings = settings;
    this.work = work;
    notices = new Pace(ports.scheduler(), work, Work.URGENT);
    this.configView = configView;
    this.shards = shards;
    this.servedShards = servedShards;
    this.chores = chores;
    this.tally = tally;
    ofObjects = new Track();
    ofDirectory = new Track();
    tracks = List.of(ofObjects, ofDirectory);
    review = new Coalesced(ports.scheduler(), REVIEW_NANOS, this::review);
    configView.views().onListsChange(review::request);
    shards.onServe(arrived::add);
  }

  public void start() {
    ports.scheduler().every(TICK_NANOS, this::tick);
  }

  /** Some duties begin by the clock. */
  private void tick() {
    review();
    takeUp(List.copyOf(arrived), List.copyOf(cohorts));
    arrived.clear();
    if (--ticksToReport <= 0
        || tracks.stream().anyMatch(track -> track.progressed && track.sweeps.isResting())) {
      report();
    }
  }

  /** A host may serve thousands of shards, so only a new duty has it go through them all. */
  private void review() {
    Set<Duty> before = duties;
    duties = new LinkedHashSet<>(Duty.all(configView, settings, turns));
    boolean unhurried =
        duties.stream()
            .filter(duty -> duty.table() == ShardId.DIRECTORY)
            .allMatch(duty -> duty.onlyShares(configView));
    ofDirectory.pace.setKind(unhurried ? Work.SHARING : Work.HANDOVER);
    cohorts.forEach(cohort -> cohort.retain(duties));
    cohorts.removeIf(Cohort::isEmpty);
    var added = new LinkedHashMap<Cohort.Kind, Cohort>();
    for (Duty duty : duties) {
      if (!before.contains(duty)) {
        added.computeIfAbsent(Cohort.Kind.of(duty), Cohort::new).add(duty);
      }
    }
    cohorts.addAll(added.values());
    if (!added.isEmpty()) {
      takeUp(List.copyOf(shards.primaries()), List.copyOf(added.values()));
    }
  }

  /** Urgent, as it is what tells a retired cluster's owners to leave. */
  private void takeUp(List<PrimaryHandle> primaries, List<Cohort> news) {
    if (!news.isEmpty()) {
      takingUp++;
      work.runAll(Work.URGENT, primaries, _ -> 0, primary -> takeUp(primary, news))
          .always(
              () -> {
                takingUp--;
                reportIfThrough();
              });
    }
  }

  /** They join no sweep that has begun, which has passed some of their records and may be stuck. */
  private Async<Done> takeUp(PrimaryHandle primary, List<Cohort> news) {
    for (Cohort cohort : news) {
      if (cohort.table() == primary.shard().table()) {
        cohort.withOwners().forEach(duty -> Async.attempt(() -> giveNotice(served(primary), duty)));
        if (trackOf(primary).taken.add(new Task(primary, cohort))) {
          Sweep sweep = unbegun.computeIfAbsent(new Line(primary, cohort.readFrom()), Sweep::new);
          if (sweep.cohorts.isEmpty()) {
            sweep.track.sweeps.add(sweep, 0);
          }
          sweep.cohorts.add(cohort);
        }
      }
    }
    return Async.DONE;
  }

  private Async<Done> giveNotice(ServedShard served, Duty duty) {
    return Pass.over(notices, served, chores.giveNotice(served, duty), () -> true);
  }

  private void reportIfThrough() {
    if (takingUp == 0
        && tracks.stream().anyMatch(track -> track.progressed && track.taken.isEmpty())) {
      report();
    }
  }

  private void report() {
    ticksToReport = 1 + TICKS_BETWEEN_REPORTS / 2 + ports.random().nextInt(TICKS_BETWEEN_REPORTS);
    long advances = ofObjects.pace.advances() + ofDirectory.pace.advances();
    boolean advancing =
        ofObjects.progressed || ofDirectory.progressed || advances != advancesReported;
    advancesReported = advances;
    tracks.forEach(track -> track.progressed = false);
    for (Cohort cohort : cohorts) {
      List<Drained> facts =
          advancing || !cohort.swept().isEmpty() ? cohort.facts(configView) : List.of();
      if (!facts.isEmpty()) {
        tally.report(facts, cohort.swept(), advancing);
      }
    }
  }

  private ServedShard served(PrimaryHandle primary) {
    ServedShard served = primary.serving() ? servedShards.at(primary.shard()) : null;
    if (served == null) {
      throw Refusals.unavailable("the shard has moved");
    }
    return served;
  }

  private Track trackOf(PrimaryHandle primary) {
    return primary.shard().table() == ShardId.DIRECTORY ? ofDirectory : ofObjects;
  }

  /** Sweeps that share a window, and are reported as soon as they are through. */
  private final class Track {
    final Pace pace = new Pace(ports.scheduler(), work, Work.HANDOVER);
    final Agenda<Sweep> sweeps =
        new Agenda<>(
            ports.scheduler(),
            work,
            new Agenda.Terms(Work.URGENT, SHARDS_AT_ONCE, TICK_NANOS),
            Sweep::run);

    /** Those of the sweeps that have yet to end. */
    final Set<Task> taken = new HashSet<>();

    boolean progressed;
  }

  /** One shard's progress with the cohorts that it took up together. */
  private final class Sweep {
    final Line line;
    final PrimaryHandle primary;
    final Track track;
    final List<Cohort> cohorts = new ArrayList<>(1);
    @Nullable Pass pass;

    Sweep(Line line) {
      this.line = line;
      primary = line.primary();
      track = trackOf(primary);
    }

    /** Is refused while any cohort is left. */
    Async<Done> run() {
      Async<Done> tried = open().isEmpty() ? Async.DONE : Async.attempt(this::goOn);
      return tried
          .recover(_ -> Async.DONE)
          .map(
              done -> {
                if (!open().isEmpty()) {
                  throw Refusals.unavailable("some records are left");
                }
                unbegun.remove(line, this);
                cohorts.forEach(cohort -> track.taken.remove(new Task(primary, cohort)));
                reportIfThrough();
                return done;
              });
    }

    private List<Cohort> open() {
      return cohorts.stream()
          .filter(cohort -> primary.serving() && cohort.awaits(configView, primary.shard()))
          .toList();
    }

    /**
     * A pass goes on while any of its duties stands, so that changes elsewhere do not restart it.
     */
    private Async<Done> goOn() {
      ServedShard served = served(primary);
      Async<Pass> ready = pass != null ? Async.of(pass) : track.pace.inTurn(() -> begin(served));
      pass = null;
      return ready.then(
          current ->
              current
                  .run()
                  .then(
                      _ -> {
                        pass = current;
                        return end(served, current);
                      }));
    }

    /** One cohort's stuck records hold up no other. */
    private Async<Done> end(ServedShard served, Pass ended) {
      List<Cohort> through =
          open().stream().filter(cohort -> ended.isThroughWith(cohort::covers)).toList();
      List<Async<Done>> given =
          through.stream()
              .flatMap(cohort -> cohort.duties().stream())
              .map(duty -> Lending.giveForGood(configView, served, duty))
              .toList();
      return Async.all(given)
          .map(
              done -> {
                track.progressed |= !through.isEmpty();
                through.forEach(cohort -> cohort.noteSwept(served));
                return Done.DONE;
              });
    }

    /** Closes the lists to new records first, so that the scan meets all that there will be. */
    private Async<Pass> begin(ServedShard served) {
      List<Cohort> open = open();
      unbegun.remove(line, this);
      ports.probe().count("handover_sweep_begun");
      List<Cohort> passing =
          open.stream().filter(c -> c.passesOn(configView, primary.shard())).toList();
      open.stream()
          .filter(c -> c.isGivenUp(configView, primary.shard()))
          .forEach(chores::requireNoOwners);
      var closing = new ArrayList<Async<Done>>(List.of(served.pin(configView.version())));
      for (Cohort cohort : open) {
        for (Duty duty : cohort.duties()) {
          if (duty.role() == Duty.Role.STAND_IN) {
            closing.add(Standby.seal(served, duty.subject(), duty.index()));
          }
        }
      }
      return Async.all(closing)
          .then(closed -> served.confirm())
          .map(
              confirmed ->
                  new Pass(
                      track.pace, served, chores.passOn(served, passing), () -> anyStands(open)));
    }

    private static boolean anyStands(List<Cohort> some) {
      return some.stream().anyMatch(cohort -> !cohort.isEmpty());
    }
  }
}
