package io.tenure.sim.run;

import io.tenure.core.Settings;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.protocol.Limits;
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
 * @param largestState in bytes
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
    int largestState,
    Duration diskLatency) {

  /** A class whose shape operators may change. */
  static final String CHANGING = SimGroup.INVENTORY.name();

  static final String DISK_RULE = "freedisk > 1MiB";

  private static final List<String> REGIONS = List.of("use", "deu", "jpn", "aus", "bra", "zaf");

  /** Those that leave every disk as it was, and end when told to. */
  private static final Set<Trouble> BESIDE_DISASTER =
      EnumSet.of(
          Trouble.KILL,
          Trouble.STOP,
          Trouble.POWER_LOSS,
          Trouble.PAUSE,
          Trouble.LOSS,
          Trouble.DUPLICATION,
          Trouble.REORDERING,
          Trouble.STRAGGLERS,
          Trouble.HOST_CUT,
          Trouble.ONE_WAY_CUT,
          Trouble.CLUSTER_CUT,
          Trouble.OUTAGE,
          Trouble.CLOCKS,
          Trouble.GAME_SERVERS,
          Trouble.MEMBERSHIP,
          Trouble.ABANDON,
          Trouble.SLOW_HANDOVER);

  /** Those of them that take no host out of touch. */
  static final Set<Trouble> HARMLESS =
      EnumSet.of(Trouble.DUPLICATION, Trouble.CLOCKS, Trouble.GAME_SERVERS, Trouble.MEMBERSHIP);

  /** What keeps clusters coming and going, with many lists unfinished. */
  private static final Set<Trouble> TURNOVER =
      EnumSet.of(Trouble.OUTAGE, Trouble.MEMBERSHIP, Trouble.ABANDON, Trouble.SLOW_HANDOVER);

  /** These can tie a rebuilt host to the old cluster, until its folder is emptied. */
  private static final Set<Trouble> NOT_BESIDE_REBUILD =
      EnumSet.of(Trouble.CORRUPTION, Trouble.WIPE, Trouble.ROLL_BACK, Trouble.CLONE);

  /** These cannot be kept to some clusters. */
  private static final Set<Trouble> EVERYWHERE =
      EnumSet.of(Trouble.LOSS, Trouble.DUPLICATION, Trouble.REORDERING);

  record Site(String name, int hosts, int racks) {
    @Override
    public String toString() {
      return name + " " + hosts + "/" + racks;
    }
  }

  static Plan roll(Dice dice, Set<Trouble> allowed, Settings.ColdStart coldStart) {
    boolean disaster = dice.oneIn(16) && allowed.contains(Trouble.DISASTER);
    boolean turnover = !disaster && dice.oneIn(12) && allowed.containsAll(TURNOVER);
    var sites = new ArrayList<Site>();
    int clusters = turnover ? dice.between(4, 6) : dice.pick(List.of(1, 2, 3, 3, 3, 4, 4, 4, 5, 6));
    for (String name : REGIONS.subList(0, clusters)) {
      int hosts = turnover ? 3 : dice.pick(List.of(3, 3, 4, 4, 5, 6));
      sites.add(new Site(name, hosts, dice.between(3, disaster ? 3 : hosts)));
    }
    List<String> all = sites.stream().map(Site::name).toList();
    List<String> joined =
        all.subList(0, Math.max(1, all.size() - dice.pick(List.of(0, 0, 1, 1, 2))));
    Set<Trouble> troubles = someOf(allowed, dice, turnover ? 10 : dice.pick(List.of(2, 3, 6)));
    if (turnover) {
      troubles.addAll(TURNOVER);
    }
    if (troubles.contains(Trouble.MEMBERSHIP)
        && allowed.contains(Trouble.REBUILD)
        && dice.oneIn(5)) {
      troubles.removeAll(NOT_BESIDE_REBUILD);
      troubles.add(Trouble.REBUILD);
    }
    if (disaster) {
      troubles.retainAll(BESIDE_DISASTER);
      troubles.add(Trouble.DISASTER);
      if (!troubles.contains(Trouble.OUTAGE)) {
        troubles.remove(Trouble.ABANDON);
      }
    }
    List<String> exposed = all;
    if (dice.oneIn(4) && all.size() > 1 && !turnover) {
      exposed = List.of(dice.pick(all));
      troubles.removeAll(EVERYWHERE);
    }
    var inventory =
        new ClassSpec(
            CHANGING,
            dice.oneIn(5) && !disaster ? 2 : 3,
            false,
            List.of("at most 1 per rack", DISK_RULE));
    Settings settings = settings(troubles.contains(Trouble.ABANDON), !dice.oneIn(5), coldStart);
    return new Plan(
        sites,
        joined,
        shards(dice, clusters),
        List.of(inventory, SimGroup.ESCROW),
        settings,
        troubles,
        exposed,
        dice.pick(List.of(3000, 8000, 20_000)),
        turnover ? Duration.ofSeconds(dice.between(100, 200)) : span(dice, troubles),
        dice.pick(List.of(1, 3, 8, 30)),
        dice.oneIn(8) && !turnover ? 8 : 1,
        dice.oneIn(40) ? Limits.STATE_BYTES : 9000,
        SimDisk.USUAL_LATENCY.multipliedBy(dice.pick(List.of(1, 1, 8, 40))));
  }

  /** Small clusters, since such a run is long. All its faults are its {@link Mishaps}. */
  static Plan ofRecoveries(Dice dice, Settings.ColdStart coldStart) {
    List<String> all = REGIONS.subList(0, dice.pick(List.of(4, 4, 5)));
    return new Plan(
        all.stream().map(name -> new Site(name, 3, 3)).toList(),
        all.subList(0, dice.between(3, all.size() - 1)),
        dice.pick(List.of(1, 1, 2)),
        List.of(SimGroup.INVENTORY, SimGroup.ESCROW),
        settings(true, true, coldStart),
        EnumSet.of(Trouble.RECOVERIES),
        all,
        0,
        Duration.ZERO,
        40,
        1,
        0,
        SimDisk.USUAL_LATENCY);
  }

  /** The same, with a first cluster that has cells, or soon gets them, and most of the faults. */
  Plan withCells(Dice dice) {
    String large = sites.getFirst().name();
    int hosts = LargeSite.HOSTS + (dice.oneIn(3) ? -1 : dice.between(0, 4));
    var grown = new ArrayList<>(sites);
    grown.set(0, new Site(large, hosts, allows(Trouble.DISASTER) ? 3 : dice.between(3, 7)));
    var more = EnumSet.of(Trouble.CELLS);
    more.addAll(troubles);
    List<String> struck = exposed.size() > 1 && dice.oneIn(2) ? exposed : List.of(large);
    if (!struck.equals(exposed)) {
      more.removeAll(EVERYWHERE);
    }
    return new Plan(
        grown,
        joined,
        shards,
        classes,
        settings,
        more,
        struck,
        faultGapMs,
        span,
        30,
        haste,
        largestState,
        diskLatency);
  }

  /** Whether anything but a disaster may take a host out of touch. */
  boolean disturbsHosts() {
    return troubles.stream()
        .anyMatch(each -> each.isFault() && each != Trouble.DISASTER && !HARMLESS.contains(each));
  }

  private static Settings settings(
      boolean abandons, boolean forwardOnReceipt, Settings.ColdStart coldStart) {
    Settings usual = Settings.DEFAULTS;
    // The usual hour before a cluster may be abandoned would outlast every run.
    return new Settings(
        usual.gossipInterval(),
        usual.sessionTtl(),
        usual.hostLease(),
        usual.standing(),
        abandons ? Duration.ofSeconds(5) : usual.isolationLimit(),
        forwardOnReceipt,
        coldStart);
  }

  private static Set<Trouble> someOf(Set<Trouble> allowed, Dice dice, int rarity) {
    var troubles = EnumSet.noneOf(Trouble.class);
    for (Trouble trouble :
        EnumSet.complementOf(
            EnumSet.of(
                Trouble.BACKUPS,
                Trouble.LOST_SHARDS,
                Trouble.TRANSFERS,
                Trouble.HISTORY,
                Trouble.LOOPS,
                Trouble.CELLS,
                Trouble.RECOVERIES))) {
      if (dice.oneIn(trouble == Trouble.MEMBERSHIP ? 2 : rarity)) {
        troubles.add(trouble);
      }
    }
    troubles.retainAll(allowed);
    troubles.remove(Trouble.DISASTER);
    troubles.remove(Trouble.REBUILD);
    return troubles;
  }

  /** So many that the planner must work in slices cost as much as dozens of usual runs. */
  private static int shards(Dice dice, int clusters) {
    return clusters == 1 && dice.oneIn(400) ? 2100 : dice.pick(List.of(1, 2, 2, 4));
  }

  /** A few runs are long enough for the logs to be compacted again and again. */
  private static Duration span(Dice dice, Set<Trouble> troubles) {
    boolean slow = troubles.contains(Trouble.MEMBERSHIP) || troubles.contains(Trouble.OUTAGE);
    return Duration.ofSeconds(
        dice.oneIn(100) ? dice.between(300, 600) : dice.between(30, slow ? 100 : 50));
  }

  boolean hasLargeStates() {
    return largestState == Limits.STATE_BYTES;
  }

  boolean allows(Trouble trouble) {
    return troubles.contains(trouble);
  }

  String describe() {
    String faults =
        allows(Trouble.RECOVERIES)
            ? troubles.toString()
            : "%d s of %s in %s".formatted(span.toSeconds(), troubles, exposed);
    return "hosts/racks %s, joined %s, %d shards, %s, cold-start %s"
        .formatted(sites, joined, shards, faults, settings.coldStart());
  }
}
