package io.tenure.sim.run;

import io.tenure.core.Settings;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.wire.Configuration;
import io.tenure.sim.group.ConfigurationWatch;
import io.tenure.sim.group.SimGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parts of a run of {@link Recoveries}, and what is true of its group as a whole. */
record Theatre(
    SimGroup group,
    Dice dice,
    Settings settings,
    List<Region> regions,
    Travellers travellers,
    Runbook runbook,
    LossLedger ledger,
    Story story) {

  static Theatre of(Workload load, Settings settings) {
    SimGroup group = load.group();
    var story = new Story(group);
    var ledger = new LossLedger(group, load.copies());
    return new Theatre(
        group,
        load.dice(),
        settings,
        group.clusters().stream().map(name -> new Region(group, load.dice(), name)).toList(),
        new Travellers(load),
        new Runbook(group, load.dice(), story, ledger),
        ledger,
        story);
  }

  /** In the order of their seats. */
  List<Region> joined() {
    return ConfigurationWatch.joined(group.configurations().latest()).stream()
        .flatMap(name -> regions.stream().filter(region -> region.name().equals(name)))
        .toList();
  }

  /** The cluster that was added last, or else the last of the founders. */
  Region newcomer() {
    List<String> before = List.of();
    String newest = "";
    for (Configuration each : group.configurations().decided()) {
      var added = new ArrayList<>(ConfigurationWatch.joined(each));
      added.removeAll(before);
      newest = added.isEmpty() ? newest : added.getLast();
      before = ConfigurationWatch.joined(each);
    }
    return regions.get(group.clusters().indexOf(newest));
  }

  /** The joined clusters where commands can be given. */
  List<Region> lit() {
    return joined().stream()
        .filter(region -> !region.isDark() && region.damage() == Region.Damage.NONE)
        .toList();
  }

  /** Whether every joined cluster is in touch with the others, and none has ever lost a disk. */
  boolean isCalm() {
    return lit().equals(joined()) && !ledger.wasAnyStruck();
  }

  /** Null leaves the choice to the group. */
  @Nullable String anyHeir(Region leaving) {
    List<Region> others = lit().stream().filter(region -> !region.equals(leaving)).toList();
    return others.isEmpty() || dice.oneIn(2) ? null : dice.pick(others).name();
  }

  /** False if there is none. */
  boolean addASpare(Duration patience) {
    List<Region> spares =
        regions.stream().filter(each -> !joined().contains(each) && !each.isDark()).toList();
    if (spares.isEmpty()) {
      return false;
    }
    Region spare = dice.pick(spares);
    change("add " + spare, new ConfigChange.Add(List.of(spare.name())), patience);
    group.world().runFor(dice.millis(1000, 5000));
    return true;
  }

  void change(String name, ConfigChange change, Duration patience) {
    if (!lit().isEmpty()) {
      runbook.change(dice.pick(lit()), name, change, patience);
    }
  }
}
