package io.tenure.core.handover;

import io.tenure.core.Settings;
import io.tenure.core.port.Ports;
import io.tenure.core.record.Atlas;
import io.tenure.core.record.Desk;
import io.tenure.core.record.Desks;
import io.tenure.core.record.Pace;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.Standby;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.Primary;
import io.tenure.core.shard.Shards;
import io.tenure.core.wire.Drained;
import io.tenure.core.wire.ShardsDrained;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The bulk of a handover: for each {@link Duty}, sweeps the shards that this host serves, and
 * reports those that are through. Progress is kept in memory only; a new primary sweeps again.
 */
public final class BulkHandover {
  private static final long TICK_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int SHARDS_AT_ONCE = 8;

  /** Every host reports to one leader, so a report that says little or nothing new can wait. */
  private static final int TICKS_BETWEEN_REPORTS = 8;

  private final Ports ports;
  private final Settings settings;
  private final Pace pace;
  private final Atlas atlas;
  private final Shards shards;
  private final Desks desks;
  private final Chores chores;
  private final Notices notices;
  private final HandoverTally tally;
  private final Map<Primary, Sweep> sweeps = new LinkedHashMap<>();
  private final ArrayDeque<Sweep> queue = new ArrayDeque<>();
  private List<Duty> duties = List.of();
  private int running;
  private int ticksToReport;
  private boolean progressed;

  public BulkHandover(
      Ports ports,
      Settings settings,
      Pace pace,
      Atlas atlas,
      Shards shards,
      Desks desks,
      Chores chores,
      Notices notices,
      HandoverTally tally) {
    this.ports = ports;
    this.settings = settings;
    this.pace = pace;
    this.atlas = atlas;
    this.shards = shards;
    this.desks = desks;
    this.chores = chores;
    this.notices = notices;
    this.tally = tally;
  }

  public void start() {
    ports.scheduler().every(TICK_NANOS, this::tick);
  }

  private void tick() {
    duties = Duty.all(atlas, settings);
    sweeps.keySet().removeIf(primary -> duties.isEmpty() || !primary.serving());
    if (duties.isEmpty()) {
      return;
    }
    for (Primary primary : shards.primaries()) {
      Sweep sweep = sweeps.computeIfAbsent(primary, Sweep::new);
      sweep.giveNotice();
      if (!sweep.busy && !sweep.open().isEmpty()) {
        sweep.busy = true;
        queue.add(sweep);
      }
    }
    startMore();
    if (--ticksToReport <= 0 || (progressed && running == 0)) {
      ticksToReport = 1 + TICKS_BETWEEN_REPORTS / 2 + ports.random().nextInt(TICKS_BETWEEN_REPORTS);
      progressed = false;
      duties.forEach(this::report);
    }
  }

  private void startMore() {
    while (running < SHARDS_AT_ONCE && !queue.isEmpty()) {
      Sweep sweep = queue.remove();
      running++;
      Async.attempt(sweep::run)
          .always(
              () -> {
                sweep.busy = false;
                running--;
                ports.scheduler().after(0, this::startMore);
              });
    }
  }

  private void report(Duty duty) {
    var report = ShardsDrained.newBuilder();
    boolean coversEarlier = false;
    for (Sweep sweep : sweeps.values()) {
      Boolean covers = sweep.done.get(duty);
      if (covers != null) {
        report.addShards(sweep.primary.shard().index());
        coversEarlier |= covers;
      }
    }
    if (report.getShardsCount() > 0) {
      var fact =
          Drained.newBuilder()
              .setTable(duty.table())
              .setSubject(duty.subject())
              .setIndex(duty.index())
              .setMember(duty.member())
              .setCoversEarlier(coversEarlier)
              .setVersion(atlas.version());
      tally.report(report.setFact(fact).build());
    }
  }

  /** One shard's progress. */
  private final class Sweep {
    final Primary primary;

    /** With each, whether the shard has forgotten records on the strength of earlier lists' end. */
    final Map<Duty, Boolean> done = new LinkedHashMap<>();

    final List<Duty> noticed = new ArrayList<>(0);

    @Nullable Pass pass;
    List<Duty> passDuties = List.of();
    boolean busy;

    Sweep(Primary primary) {
      this.primary = primary;
    }

    List<Duty> open() {
      return duties.stream()
          .filter(duty -> duty.table() == primary.shard().table() && !done.containsKey(duty))
          .toList();
    }

    void giveNotice() {
      for (Duty duty : open()) {
        // Only a seat's first holder grants.
        if (duty.role() == Duty.Role.BEQUEATH
            && duty.holderSince() == 0
            && !noticed.contains(duty)) {
          noticed.add(duty);
          Async.attempt(() -> notices.give(desk(), duty));
        }
      }
    }

    private Desk desk() {
      Desk desk = primary.serving() ? desks.at(primary.shard()) : null;
      if (desk == null) {
        throw Refusals.unavailable("the shard has moved");
      }
      return desk;
    }

    Async<Done> run() {
      Desk desk = desk();
      // A pass goes on while its duties stand, so that changes elsewhere do not restart it.
      Pass begun = pass != null && duties.containsAll(passDuties) ? pass : null;
      pass = null;
      Async<Pass> ready = begun != null ? Async.of(begun) : pace.inTurn(() -> begin(desk));
      return ready.then(
          current ->
              current
                  .run()
                  .map(
                      through -> {
                        pass = through ? null : current;
                        if (through) {
                          progressed = true;
                          passDuties.forEach(duty -> done.put(duty, coversEarlier(desk, duty)));
                        }
                        return Done.DONE;
                      }));
    }

    /** Closes the lists to new records first, so that the scan meets all that there will be. */
    private Async<Pass> begin(Desk desk) {
      List<Duty> open = open();
      passDuties = open;
      var closing = new ArrayList<Async<Done>>(List.of(desk.pin(atlas.version())));
      for (Duty duty : open) {
        if (duty.role() == Duty.Role.STAND_IN) {
          closing.add(Standby.seal(desk, duty.subject(), duty.index()));
        }
      }
      return Async.all(closing)
          .then(closed -> desk.confirm())
          .map(
              confirmed ->
                  new Pass(pace, desk, chores.passOn(desk, open), () -> duties.containsAll(open)));
    }

    private boolean coversEarlier(Desk desk, Duty duty) {
      return duty.role() != Duty.Role.CARRY
          && desk.mark(Desk.seatMark(duty.subject())).getFinishedBelow() >= duty.index();
    }
  }
}
