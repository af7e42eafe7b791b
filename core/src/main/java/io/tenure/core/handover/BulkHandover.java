package io.tenure.core.handover;

import io.tenure.core.Settings;
import io.tenure.core.port.Ports;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Pace;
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
import io.tenure.core.wire.ShardsDrained;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The bulk of a handover: for each {@link Duty}, sweeps the shards that this host serves, and
 * reports those that are through. Progress is kept in memory only; a new primary sweeps again.
 */
public final class BulkHandover {
  private static final long TICK_NANOS = Duration.ofSeconds(1).toNanos();

  /** Clients get the thread between slices of shards, which cold code is slow to go through. */
  private static final long SLICE_GAP_NANOS = Duration.ofMillis(5).toNanos();

  /** Enough to fill the widest window of the {@link Pace}. */
  private static final int SHARDS_AT_ONCE = 64;

  /** Every host reports to one leader, so a report that says little or nothing new can wait. */
  private static final int TICKS_BETWEEN_REPORTS = 8;

  private final Ports ports;
  private final Settings settings;
  private final Pace pace;
  private final ConfigView configView;
  private final Shards shards;
  private final ServedShards servedShards;
  private final Chores chores;
  private final Notices notices;
  private final HandoverTally tally;
  private final Map<Duty, Progress> duties = new LinkedHashMap<>();

  /** Shards that have come here since the last tick. */
  private final Set<PrimaryHandle> arrived = new LinkedHashSet<>();

  /** Those that are running, queued, or resting until the next tick. */
  private final Map<PrimaryHandle, Sweep> sweeps = new LinkedHashMap<>();

  private final ArrayDeque<Sweep> queue = new ArrayDeque<>(0);
  private final List<Sweep> resting = new ArrayList<>();
  private int running;
  private int ticksToReport;
  private boolean progressed;

  /** The shards that this host has swept to the end for one duty. */
  private static final class Progress {
    final BitSet shards = new BitSet();

    /** Whether any of them has forgotten records on the strength of earlier lists' end. */
    boolean coversEarlier;
  }

  public BulkHandover(
      Ports ports,
      Settings settings,
      Pace pace,
      ConfigView configView,
      Shards shards,
      ServedShards servedShards,
      Chores chores,
      Notices notices,
      HandoverTally tally) {
    this.ports = ports;
    this.settings = settings;
    this.pace = pace;
    this.configView = configView;
    this.shards = shards;
    this.servedShards = servedShards;
    this.chores = chores;
    this.notices = notices;
    this.tally = tally;
    shards.onServe(arrived::add);
  }

  public void start() {
    ports.scheduler().every(TICK_NANOS, this::tick);
  }

  /** A host may serve thousands of shards, so only a new duty has it go through them all. */
  private void tick() {
    List<Duty> now = Duty.all(configView, settings);
    List<Duty> added = now.stream().filter(duty -> !duties.containsKey(duty)).toList();
    var before = new LinkedHashMap<>(duties);
    duties.clear();
    now.forEach(duty -> duties.put(duty, before.getOrDefault(duty, new Progress())));
    if (!added.isEmpty()) {
      takeUp(shards.primaries().iterator(), added);
    }
    takeUp(List.copyOf(arrived).iterator(), now.stream().filter(before::containsKey).toList());
    arrived.clear();
    queue.addAll(resting);
    resting.clear();
    startMore();
    if (!duties.isEmpty() && (--ticksToReport <= 0 || (progressed && running == 0))) {
      ticksToReport = 1 + TICKS_BETWEEN_REPORTS / 2 + ports.random().nextInt(TICKS_BETWEEN_REPORTS);
      progressed = false;
      duties.forEach(this::report);
    }
  }

  private void takeUp(Iterator<PrimaryHandle> primaries, List<Duty> news) {
    for (int i = 0; i < SHARDS_AT_ONCE && primaries.hasNext(); i++) {
      takeUp(primaries.next(), news);
    }
    if (primaries.hasNext() && !news.isEmpty()) {
      ports.scheduler().after(SLICE_GAP_NANOS, () -> takeUp(primaries, news));
    }
  }

  private void takeUp(PrimaryHandle primary, List<Duty> news) {
    int table = primary.shard().table();
    boolean concerned = false;
    for (Duty duty : news) {
      if (duty.table() == table) {
        concerned = true;
        // Only a seat's first holder grants.
        if (duty.role() == Duty.Role.BEQUEATH && duty.holderSince() == 0) {
          Async.attempt(() -> notices.give(served(primary), duty));
        }
      }
    }
    if (concerned && !sweeps.containsKey(primary)) {
      var sweep = new Sweep(primary);
      sweeps.put(primary, sweep);
      queue.add(sweep);
    }
  }

  private void startMore() {
    // Counted first, or sweeps that end at once would all be run in this turn.
    for (int room = SHARDS_AT_ONCE - running; room > 0 && !queue.isEmpty(); room--) {
      Sweep sweep = queue.remove();
      running++;
      Async.attempt(sweep::run).always(() -> ended(sweep));
    }
  }

  private void ended(Sweep sweep) {
    running--;
    if (sweep.primary.serving() && !sweep.open().isEmpty()) {
      resting.add(sweep);
    } else {
      sweeps.remove(sweep.primary);
    }
    ports.scheduler().after(0, this::startMore);
  }

  private void report(Duty duty, Progress progress) {
    if (!progress.shards.isEmpty()) {
      var fact =
          Drained.newBuilder()
              .setTable(duty.table())
              .setSubject(duty.subject())
              .setIndex(duty.index())
              .setMember(duty.member())
              .setCoversEarlier(progress.coversEarlier)
              .setVersion(configView.version());
      var report = ShardsDrained.newBuilder().setFact(fact);
      progress.shards.stream().forEach(report::addShards);
      tally.report(report.build());
    }
  }

  private ServedShard served(PrimaryHandle primary) {
    ServedShard served = primary.serving() ? servedShards.at(primary.shard()) : null;
    if (served == null) {
      throw Refusals.unavailable("the shard has moved");
    }
    return served;
  }

  /** One shard's progress. */
  private final class Sweep {
    final PrimaryHandle primary;
    @Nullable Pass pass;
    List<Duty> passDuties = List.of();

    Sweep(PrimaryHandle primary) {
      this.primary = primary;
    }

    List<Duty> open() {
      ShardId shard = primary.shard();
      var open = new ArrayList<Duty>();
      duties.forEach(
          (duty, progress) -> {
            if (duty.table() == shard.table()
                && !progress.shards.get(shard.index())
                && !duty.isLeftToOthers(configView, shard)) {
              open.add(duty);
            }
          });
      return open;
    }

    Async<Done> run() {
      if (open().isEmpty()) {
        return Async.DONE;
      }
      ServedShard served = served(primary);
      // A pass goes on while its duties stand, so that changes elsewhere do not restart it.
      Pass begun = pass != null && allStand(passDuties) ? pass : null;
      pass = null;
      Async<Pass> ready = begun != null ? Async.of(begun) : pace.inTurn(() -> begin(served));
      return ready.then(
          current ->
              current
                  .run()
                  .map(
                      through -> {
                        pass = through ? null : current;
                        if (through) {
                          progressed = true;
                          passDuties.forEach(duty -> noteDone(served, duty));
                        }
                        return Done.DONE;
                      }));
    }

    /** Closes the lists to new records first, so that the scan meets all that there will be. */
    private Async<Pass> begin(ServedShard served) {
      List<Duty> open = open();
      passDuties = open;
      var closing = new ArrayList<Async<Done>>(List.of(served.pin(configView.version())));
      for (Duty duty : open) {
        if (duty.role() == Duty.Role.STAND_IN) {
          closing.add(Standby.seal(served, duty.subject(), duty.index()));
        }
      }
      return Async.all(closing)
          .then(closed -> served.confirm())
          .map(
              confirmed ->
                  new Pass(pace, served, chores.unlock(served, open), () -> allStand(open)));
    }

    private boolean allStand(List<Duty> some) {
      return duties.keySet().containsAll(some);
    }

    private void noteDone(ServedShard served, Duty duty) {
      Progress progress = duties.get(duty);
      if (progress != null) {
        progress.coversEarlier |=
            duty.role() != Duty.Role.CARRY
                && served.mark(ServedShard.seatMark(duty.subject())).getFinishedBelow()
                    >= duty.index();
        progress.shards.set(served.index());
      }
    }
  }
}
