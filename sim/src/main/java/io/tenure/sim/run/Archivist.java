package io.tenure.sim.run;

import io.tenure.check.Call;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.backup.Backups;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.SavedObject;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.BrokenInvariant;
import io.tenure.sim.group.ConfigurationWatch;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Takes backups amid a run's faults and changes, and at the end takes the group back to one. */
final class Archivist {
  /** Waiting longer for a step would only draw the faults out. */
  private static final Duration AMID_FAULTS = Duration.ofSeconds(10);

  private final SimGroup group;
  private final World world;
  private final Dice dice;
  private final List<CutCheck> taken = new ArrayList<>();

  Archivist(SimGroup group, Dice dice) {
    this.group = group;
    this.world = group.world();
    this.dice = dice;
  }

  /** Runs the world for about that long. A backup may fail, but must never be wrong. */
  void backUpDuring(Duration span) {
    long end = world.nowNanos() + span.toNanos();
    var keeper = new Keeper(group, this::anyHost, AMID_FAULTS);
    while (world.nowNanos() < end) {
      world.runFor(dice.millis(100, 10_000));
      long began = world.nowNanos();
      String step = "backup_cut_refused";
      try {
        Backups.Taken cut = keeper.cut();
        long made = world.nowNanos();
        world.trace().note("a backup's cut is made");
        step = "backup_reading_failed";
        world.runFor(dice.millis(100, 20_000));
        taken.add(new CutCheck(keeper.read(cut), began / 1000, made / 1000));
        world.count("backup_taken");
      } catch (Refusal refusal) {
        world.trace().note(step + ": " + refusal.reason());
        world.count(step);
      }
    }
  }

  /** Mostly one that is joined. */
  private Machine<Node> anyHost() {
    List<String> joined = ConfigurationWatch.joined(group.configurations().latest());
    return dice.pick(dice.oneIn(8) ? group.hosts() : group.hosts(dice.pick(joined)));
  }

  void checkBackups() {
    taken.forEach(each -> each.holdAgainst(group.history()));
  }

  /**
   * Only once the history has been checked, since a restore undoes acknowledged writes.
   *
   * @param restored told when the backup's cut was asked for, in microseconds
   */
  void restoreOne(LongConsumer restored) {
    if (taken.isEmpty()) {
      return;
    }
    var serving = new ArrayList<>(ConfigurationWatch.joined(group.configurations().latest()));
    var keeper =
        new Keeper(group, () -> dice.pick(group.hosts(dice.pick(serving))), Keeper.PATIENCE);
    CutCheck cut = dice.pick(taken);
    Keeper.Backup backup = cut.backup();
    Map<String, Long> epochs = restore(keeper, backup);
    world.runFor(Duration.ofSeconds(5));
    visitAll(serving, backup, epochs);
    restored.accept(cut.beganUs());
    restoreAmidLatecomers(keeper, serving);
  }

  private void restoreAmidLatecomers(Keeper keeper, List<String> serving) {
    String home = dice.pick(serving);
    var latecomers = new Latecomers(group, dice, serving, home);
    Keeper.Backup backup = keeper.backup();
    latecomers.setOut();
    Map<String, Long> epochs = restore(keeper, backup);
    world.runFor(dice.millis(1, 5_000));
    latecomers.arrive();
    world.runFor(Duration.ofSeconds(5));
    group.awaitServing();
    if (serving.size() >= 3 && !dice.oneIn(3)) {
      // Only this shows what the standbys have.
      world.count("retired_dark_after_restore");
      serving.remove(home);
      group.site(home).forEach(Machine::powerOff);
      world.runFor(Duration.ofSeconds(10));
      group.change(serving.getFirst(), new ConfigChange.Retire(List.of(home), true, null));
      world.runFor(Duration.ofSeconds(30));
      epochs.keySet().removeIf(object -> !object.startsWith(SimGroup.ESCROW.name() + "/"));
    }
    visitAll(serving, backup, epochs);
  }

  /** Gives every object that there has been, with its last epoch before the restore. */
  private Map<String, Long> restore(Keeper keeper, Keeper.Backup backup) {
    var epochs = new TreeMap<String, Long>();
    group.history().stream()
        .filter(call -> call.outcome().equals(Call.OK))
        .forEach(call -> epochs.merge(call.object(), call.epoch(), Math::max));
    backup.objects().keySet().forEach(name -> epochs.putIfAbsent(name.toString(), 0L));
    // Their states change as the tickets in the backup are closed, so they are counted instead.
    epochs.keySet().removeIf(object -> object.contains("/" + Market.PREFIX));
    world.trace().note("restoring backup " + backup.name());
    keeper.restore(backup);
    world.count("backup_restored");
    return epochs;
  }

  private void visitAll(List<String> serving, Keeper.Backup backup, Map<String, Long> epochs) {
    List<SimClient> clients = serving.stream().map(group::client).toList();
    var visits = new ArrayList<Async<Boolean>>();
    for (Map.Entry<String, Long> each : epochs.entrySet()) {
      String[] parts = each.getKey().split("/", 2);
      visits.add(
          visit(dice.pick(clients), backup, new Keeper.Name(parts[0], parts[1]), each.getValue()));
    }
    Async<List<Boolean>> all = Async.all(visits);
    world.runUntil(all::isDone);
    all.whenDone(
        _ -> {},
        refusal -> {
          throw new BrokenInvariant("RESTORE_IS_EXACT", refusal.reason());
        });
    clients.forEach(SimClient::close);
  }

  private static Async<Boolean> visit(
      SimClient client, Keeper.Backup backup, Keeper.Name name, long lastEpoch) {
    SavedObject saved = backup.objects().get(name);
    return client
        .activate(name.className(), name.id(), Claim.FAIL)
        .handle(
            holding ->
                require(isRestored(holding, saved, lastEpoch), name + " is not as it was saved"),
            refusal ->
                require(
                    saved == null
                        && (refusal.code() == ErrorCode.NOT_FOUND
                            || refusal.code() == ErrorCode.LOST),
                    name + " is " + refusal.code() + ": " + refusal.reason()));
  }

  private static boolean isRestored(Holding holding, @Nullable SavedObject saved, long lastEpoch) {
    return saved != null
        && holding.contents().getState().equals(saved.getState())
        && holding.contents().getVersion() >= saved.getVersion()
        && holding.epoch() > lastEpoch;
  }

  private static Async<Boolean> require(boolean holds, String otherwise) {
    return holds ? Async.of(true) : Async.refused(new Refusal(ErrorCode.CONFLICT, otherwise));
  }
}
