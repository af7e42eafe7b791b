package io.tenure.sim.run;

import io.tenure.check.Call;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.record.Epochs;
import io.tenure.sim.group.BrokenInvariant;
import io.tenure.sim.group.Chronicler;
import io.tenure.sim.group.SimGroup;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Archives every class during a run, with archivers that die, and compares that with the calls. */
final class FeedCheck {
  private static final long LAG_MS = 3000;

  private final SimGroup group;
  private final Dice dice;
  private final Map<String, Chronicler> byClass = new TreeMap<>();

  private record Saved(String object, long generation, long version, long state) {}

  FeedCheck(SimGroup group, Dice dice) {
    this.group = group;
    this.dice = dice;
  }

  void start(List<ClassSpec> classes) {
    for (ClassSpec type : classes) {
      var chronicler = new Chronicler(group, type.name());
      byClass.put(type.name(), chronicler);
      killLater(chronicler, 3);
    }
  }

  private void killLater(Chronicler chronicler, int times) {
    Duration life = dice.millis(2000, 15_000);
    group.world().after(life, chronicler::kill);
    group
        .world()
        .after(
            life.plus(dice.millis(1, 8000)),
            () -> {
              chronicler.start();
              if (times > 1) {
                killLater(chronicler, times - 1);
              }
            });
  }

  /** Gaps are told by the hosts' clocks, so with wrong ones only a feed with no gap is checked. */
  private boolean isVouchedFor(Call call, Chronicler chronicler, boolean clocksAreRight) {
    long elapsedMs = group.world().nowNanos() / 1_000_000;
    long zeroMs = group.world().wallMillis() - elapsedMs;
    return clocksAreRight
        ? chronicler.vouchesFor(
            call.cluster(), zeroMs + call.startUs() / 1000 - 1, zeroMs + call.endUs() / 1000 + 1)
        : chronicler.gaps(call.cluster()).size() == 1
            && chronicler.isKeepingUp(call.cluster())
            && call.endUs() / 1000 < elapsedMs - LAG_MS;
  }

  void check(boolean clocksAreRight) {
    var archived = new HashSet<Saved>();
    byClass.forEach(
        (className, chronicler) ->
            chronicler
                .changes()
                .forEach(
                    change ->
                        archived.add(
                            new Saved(
                                className + "/" + change.getId(),
                                change.getStamp().getEntry().getGeneration(),
                                change.getVersion(),
                                Call.digest(change.getState().asReadOnlyByteBuffer())))));
    for (Call call : group.history()) {
      Chronicler chronicler = byClass.get(call.object().split("/", 2)[0]);
      boolean deletes = call.op() == Call.Op.DELETE;
      if (chronicler == null
          || !(deletes || call.op() == Call.Op.WRITE)
          || !call.outcome().equals(Call.OK)
          || !isVouchedFor(call, chronicler, clocksAreRight)) {
        continue;
      }
      group.world().count("history_change_checked");
      var saved =
          new Saved(
              call.object(),
              Epochs.generationOf(call.epoch()),
              deletes ? 0 : call.version(),
              deletes ? 0 : call.state());
      if (!archived.contains(saved)) {
        throw new BrokenInvariant("FEED_IS_WHOLE", "the feed names no gap, and lacks " + call);
      }
    }
  }
}
