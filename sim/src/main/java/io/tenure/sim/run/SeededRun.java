package io.tenure.sim.run;

import io.tenure.check.Call;
import io.tenure.core.Settings;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Seat;
import io.tenure.sim.group.BrokenInvariant;
import io.tenure.sim.group.ConfigurationWatch;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Crash;
import io.tenure.sim.world.World;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** One seed: form a group, load it and break it, heal it, demand service, and check every call. */
public final class SeededRun {
  /** How long after healing full service is due. The load goes on for the first half. */
  private static final Duration RECOVERY = Duration.ofSeconds(30);

  /** Far more than any sound run takes; past it, something is spinning. */
  private static final long MAX_EVENTS = 10_000_000;

  private static final int BACKUPS_ONE_IN = 8;
  private static final int LOST_SHARDS_ONE_IN = 6;

  private static final int MARKETS_ONE_IN = 4;
  private static final int LOOPS_ONE_IN = 4;
  private static final int MOST_LOOPS = 4;
  private static final int CELLS_ONE_IN = 80;
  private static final int HISTORY_ONE_IN = 5;
  private static final int RECOVERIES_ONE_IN = 10;

  /** Most past bugs lay where two features met, so a market has more of both. */
  private static final int EITHER_BESIDE_A_MARKET_ONE_IN = 4;

  /** Those that bring packets to another host than they were meant for. */
  private static final Set<Trouble> MISDIRECTING =
      EnumSet.of(Trouble.ADDRESS_SWAP, Trouble.STRANGER, Trouble.CLONE);

  private final long seed;
  private final Dice dice;
  private final Plan plan;
  private final World world;
  private final SimGroup group;
  private final @Nullable ShardLosses shardLosses;
  private final LossWatch losses;
  private final @Nullable Archivist archivist;
  private final @Nullable Market market;
  private final @Nullable FeedCheck feeds;
  private final @Nullable LargeSite large;
  private @Nullable Recoveries recoveries;

  /**
   * Prepares a run.
   *
   * @param among the troubles among which the seed may choose
   */
  public SeededRun(long seed, Set<Trouble> among) {
    this(
        seed,
        among,
        new Dice(new SplittableRandom(seed * 59)).pick(List.of(Settings.ColdStart.values())));
  }

  SeededRun(long seed, Set<Trouble> among, Settings.ColdStart coldStart) {
    this.seed = seed;
    dice = new Dice(new SplittableRandom(~seed));
    boolean recovers =
        among.contains(Trouble.RECOVERIES)
            && (among.size() == 1
                || new Dice(new SplittableRandom(seed * 53)).oneIn(RECOVERIES_ONE_IN));
    Set<Trouble> allowed = recovers ? EnumSet.of(Trouble.RECOVERIES) : among;
    Plan usual =
        recovers ? Plan.ofRecoveries(dice, coldStart) : Plan.roll(dice, allowed, coldStart);
    var builders = new Dice(new SplittableRandom(seed * 47));
    plan =
        allowed.contains(Trouble.CELLS) && builders.oneIn(CELLS_ONE_IN)
            ? usual.withCells(builders)
            : usual;
    world = new World(seed);
    world.limitEvents(MAX_EVENTS);
    group = new SimGroup(world, plan.settings());
    if (allowed.contains(Trouble.LOOPS)
        && new Dice(new SplittableRandom(seed * 43)).oneIn(LOOPS_ONE_IN)) {
      group.giveLoops(_ -> group.drawLoops(MOST_LOOPS));
    }
    large = plan.allows(Trouble.CELLS) ? new LargeSite(group, plan.sites().getFirst()) : null;
    group.checkDrops();
    if (seed % 4 == 3) {
      group.keepIdFromClients();
    }
    // TLS would keep from the hosts all that these troubles are there to deliver.
    if (seed % 4 == 0 && MISDIRECTING.stream().noneMatch(plan::allows)) {
      world.network().certify();
    }
    losses = new LossWatch(group);
    // With dice of its own, so that a seed's plan is the same with backups and without.
    var own = new Dice(new SplittableRandom(seed * 31));
    var traders = new Dice(new SplittableRandom(seed * 37));
    market =
        allowed.contains(Trouble.TRANSFERS) && traders.oneIn(MARKETS_ONE_IN)
            ? new Market(group, traders, plan)
            : null;
    var archivers = new Dice(new SplittableRandom(seed * 41));
    feeds =
        allowed.contains(Trouble.HISTORY) && archivers.oneIn(HISTORY_ONE_IN)
            ? new FeedCheck(group, archivers)
            : null;
    archivist =
        allowed.contains(Trouble.BACKUPS)
                && own.oneIn(market == null ? BACKUPS_ONE_IN : EITHER_BESIDE_A_MARKET_ONE_IN)
            ? new Archivist(group, own)
            : null;
    shardLosses =
        allowed.contains(Trouble.LOST_SHARDS)
                && archivist == null
                && ShardLosses.fits(plan)
                && own.oneIn(market == null ? LOST_SHARDS_ONE_IN : EITHER_BESIDE_A_MARKET_ONE_IN)
            ? new ShardLosses(group, own, plan)
            : null;
  }

  public SimGroup group() {
    return group;
  }

  Plan plan() {
    return plan;
  }

  public Outcome run() {
    Outcome.Failure failure = failureOf(this::play);
    Outcome.Failure wrong =
        failureOf(
            () -> {
              if (recoveries != null) {
                recoveries.check();
                return;
              }
              group.check(losses::mayUndo, steadyClusters());
              losses.check();
              if (feeds != null) {
                feeds.check(!plan.allows(Trouble.CLOCKS));
              }
              if (archivist != null) {
                archivist.checkBackups();
              }
            });
    if (archivist != null && failure == null && wrong == null) {
      wrong = failureOf(() -> archivist.restoreOne(market == null ? _ -> {} : market::count));
    }
    long fingerprint = world.fingerprint();
    for (Call call : group.history()) {
      fingerprint = fingerprint * 31 + call.epoch() + call.state() + call.endUs();
      if (!call.outcome().equals(Call.PENDING)) {
        world.count(("call_" + call.op() + "_" + call.outcome()).toLowerCase(Locale.ROOT));
      }
    }
    return new Outcome(
        seed,
        plan.describe(),
        told(gravest(failure, wrong)),
        world.nowNanos() / 1_000_000,
        world.events(),
        group.history().size(),
        Long.toHexString(fingerprint),
        world.probes());
  }

  /** Two owners come first, and then a wrong answer, which is often the cause of the rest. */
  private static Outcome.@Nullable Failure gravest(
      Outcome.@Nullable Failure failure, Outcome.@Nullable Failure wrong) {
    return wrong == null || (failure != null && failure.kind().equals(SeatWatch.INVARIANT))
        ? failure
        : wrong;
  }

  private Outcome.@Nullable Failure told(Outcome.@Nullable Failure failure) {
    return failure == null || recoveries == null
        ? failure
        : new Outcome.Failure(failure.kind(), failure.evidence() + "\n" + recoveries.story());
  }

  private void play() {
    world.trace().note(plan.describe());
    build();
    var load = new Workload(group, dice, plan);
    if (plan.allows(Trouble.RECOVERIES)) {
      recoveries = new Recoveries(load, plan);
      recoveries.play();
      return;
    }
    var operators = new Operators(group, dice, plan);
    var faults = new Faults(group, dice, plan, operators);
    if (feeds != null) {
      feeds.start(plan.classes());
    }
    load.start();
    if (market != null) {
      market.start();
    }
    if (large != null) {
      large.growIntoCells();
    }
    faults.start();
    operators.start();
    if (shardLosses != null) {
      shardLosses.start();
    }
    if (archivist == null) {
      world.runFor(plan.span());
    } else {
      archivist.backUpDuring(plan.span());
    }
    Disaster disaster =
        plan.allows(Trouble.DISASTER) ? new Disaster(group, dice, plan, operators) : null;
    if (disaster != null) {
      disaster.strike(dice.pick(plan.exposed()), faults::heal);
    }

    operators.stop();
    faults.heal();
    load.heal();
    if (market != null) {
      market.heal();
    }
    if (disaster != null) {
      disaster.releaseWhatIsHeldBack();
    }
    if (shardLosses != null) {
      shardLosses.finish();
    }
    world.runFor(RECOVERY.dividedBy(2));
    load.stop();
    if (market != null) {
      market.stop();
    }
    world.runFor(RECOVERY.dividedBy(2));
    world.trace().note("full service is due");
    new Audit(group, load).run();
    if (large != null) {
      large.requireRest();
    }
    if (market != null) {
      market.count();
    }
    if (world.probe("message_too_large") > 0) {
      throw new BrokenInvariant("MESSAGES_FIT", "a host built a message that no link carries");
    }
  }

  private void build() {
    world.drift(plan.allows(Trouble.CLOCKS) ? World.MAX_DRIFT : 0);
    for (Plan.Site site : plan.sites()) {
      for (String earlier : group.clusters()) {
        world.network().roundTrip(site.name(), earlier, dice.millis(15, 340));
      }
      group.addCluster(site.name(), site.hosts(), site.racks());
    }
    // On a small disk the store's segments are small too, so that a short run compacts them.
    long capacity =
        (plan.hasLargeStates() || plan.shards() > 4
                ? 1024
                : dice.pick(List.of(4L, 4L, 4L, 16L, 32L, 1024L)))
            << 20;
    group
        .hosts()
        .forEach(
            host -> {
              host.disk().capacity(capacity);
              host.disk().latency(plan.diskLatency());
            });
    // A stranger meets either blank clusters, or configured ones whose only outside seed it takes.
    boolean blankMeetsStranger =
        plan.allows(Trouble.STRANGER) && (plan.allows(Trouble.REBUILD) || dice.oneIn(2));
    if (blankMeetsStranger) {
      group.seedWidely();
    }
    if (large != null) {
      large.init();
    }
    group.init(plan.shards());
    if (plan.sites().size() > 1 && dice.oneIn(25)) {
      FalseStart.make(group, dice);
    }
    group.found(
        plan.joined(),
        plan.classes().stream().map(type -> feeds == null ? type : type.withHistory()).toList());
    if (plan.allows(Trouble.STRANGER) && !blankMeetsStranger) {
      world.runUntil(
          () ->
              group.hosts().stream()
                  .allMatch(host -> host.get().group().configuration().getVersion() > 0));
    }
  }

  /**
   * Those that were never removed and that no fault touched. A fault in another cluster may still
   * cost them their standing if, at any time, fewer than three were joined.
   */
  private String[] steadyClusters() {
    List<Configuration> decided = group.configurations().decided();
    var steady = new ArrayList<>(group.clusters());
    if (shardLosses != null || plan.troubles().stream().anyMatch(Trouble::isFault)) {
      steady.removeAll(plan.exposed());
      if (decided.stream().skip(1).anyMatch(one -> ConfigurationWatch.joined(one).size() < 3)) {
        steady.clear();
      }
    }
    for (Seat seat : decided.getLast().getSeatsList()) {
      if (seat.getRemovedVersion() != 0) {
        steady.remove(seat.getCluster());
      }
    }
    return steady.toArray(String[]::new);
  }

  private static Outcome.@Nullable Failure failureOf(Runnable work) {
    try {
      work.run();
      return null;
    } catch (BrokenInvariant broken) {
      return new Outcome.Failure(broken.name(), String.valueOf(broken.getMessage()));
    } catch (RuntimeException | AssertionError bug) {
      Throwable cause = bug instanceof Crash && bug.getCause() != null ? bug.getCause() : bug;
      var trace = new StringWriter();
      cause.printStackTrace(new PrintWriter(trace));
      String where =
          Arrays.stream(cause.getStackTrace())
              .filter(frame -> frame.getClassName().startsWith("io.tenure"))
              .filter(frame -> !frame.getClassName().endsWith(".World"))
              .map(frame -> " in " + frame.getFileName() + " " + frame.getMethodName())
              .findFirst()
              .orElse("");
      return new Outcome.Failure(
          cause.getClass().getSimpleName() + where, bug.getMessage() + "\n" + trace);
    }
  }
}
