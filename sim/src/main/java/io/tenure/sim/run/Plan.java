package io.tenure.sim.run;

import io.tenure.core.Settings;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * What a seed chose before its run began.
 *
 * @param exposed the clusters in which faults happen
 * @param faultGapMs the longest time between two faults
 * @param names how many objects of each class are known by name
 * @param haste how many times faster than usual the players are
 */
record Plan(
    List<Site> sites,
    List<String> joined,
    int shards,
    List<ClassSpec> classes,
    Settings settings,
    Set<Trouble> troubles,
    List<String> exposed,
    int faultGapMs,
    Duration span,
    int names,
    int haste,
    Duration diskLatency) {

  /** A class whose shape operators may change. */
  static final String CHANGING = SimGroup.INVENTORY.name();

  static final String DISK_RULE = "freedisk > 1MiB";

  private static final List<String> REGIONS = List.of("use", "deu", "jpn", "aus", "bra", "zaf");

  /** One rack has every record only if no other fault has just left it out of a shard. */
  private static final Set<Trouble> BESIDE_DISASTER =
      EnumSet.of(Trouble.DUPLICATION, Trouble.CLOCKS, Trouble.GAME_SERVERS, Trouble.MEMBERSHIP);

  record Site(String name, int hosts, int racks) {
    @Override
    public String toString() {
      return name + " " + hosts + "/" + racks;
    }
  }

  static Plan roll(Dice dice, Set<Trouble> allowed) {
    boolean disaster = dice.oneIn(16) && allowed.contains(Trouble.DISASTER);
    var sites = new ArrayList<Site>();
    for (String name : REGIONS.subList(0, dice.pick(List.of(1, 2, 3, 3, 3, 4, 4, 4, 5, 6)))) {
      int hosts = dice.pick(List.of(3, 3, 4, 4, 5, 6));
      sites.add(new Site(name, hosts, dice.between(3, disaster ? 3 : hosts)));
    }
    List<String> all = sites.stream().map(Site::name).toList();
    List<String> joined =
        all.subList(0, Math.max(1, all.size() - dice.pick(List.of(0, 0, 1, 1, 2))));
    var troubles = EnumSet.noneOf(Trouble.class);
    int rarity = dice.pick(List.of(2, 3, 6));
    for (Trouble trouble : Trouble.values()) {
      if (dice.oneIn(trouble == Trouble.MEMBERSHIP ? 2 : rarity)) {
        troubles.add(trouble);
      }
    }
    troubles.retainAll(allowed);
    troubles.remove(Trouble.DISASTER);
    if (disaster) {
      troubles.retainAll(BESIDE_DISASTER);
      troubles.add(Trouble.DISASTER);
    }
    List<String> exposed = all;
    if (dice.oneIn(4) && all.size() > 1) {
      exposed = List.of(dice.pick(all));
      troubles.removeAll(EnumSet.of(Trouble.LOSS, Trouble.DUPLICATION, Trouble.REORDERING));
    }
    var inventory =
        new ClassSpec(
            CHANGING,
            dice.oneIn(5) && !disaster ? 2 : 3,
            false,
            List.of("at most 1 per rack", DISK_RULE));
    Settings usual = Settings.DEFAULTS;
    // The usual hour before a cluster may be abandoned would outlast every run.
    var settings =
        new Settings(
            usual.gossipInterval(),
            usual.sessionTtl(),
            usual.hostLease(),
            usual.standing(),
            troubles.contains(Trouble.ABANDON) ? Duration.ofSeconds(5) : usual.isolationLimit(),
            !dice.oneIn(5));
    return new Plan(
        sites,
        joined,
        dice.pick(List.of(1, 2, 2, 4)),
        List.of(inventory, SimGroup.ESCROW),
        settings,
        troubles,
        exposed,
        dice.pick(List.of(3000, 8000, 20_000)),
        Duration.ofSeconds(
            dice.between(
                30,
                troubles.contains(Trouble.MEMBERSHIP) || troubles.contains(Trouble.OUTAGE)
                    ? 100
                    : 50)),
        dice.pick(List.of(1, 3, 8, 30)),
        dice.oneIn(8) ? 8 : 1,
        SimDisk.USUAL_LATENCY.multipliedBy(dice.pick(List.of(1, 1, 8, 40))));
  }

  boolean allows(Trouble trouble) {
    return troubles.contains(trouble);
  }

  String describe() {
    return "hosts/racks %s, joined %s, %d shards, %d s of %s in %s"
        .formatted(sites, joined, shards, span.toSeconds(), troubles, exposed);
  }
}
