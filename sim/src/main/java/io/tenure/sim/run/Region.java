package io.tenure.sim.run;

import io.tenure.core.Node;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What can befall one cluster of three racks, and the truth about it. A {@link Runbook}'s words
 * rest on this, and not on what the hosts believe.
 */
final class Region {
  /** What an operator has yet to tell the cluster. */
  enum Damage {
    NONE,
    PUT_BACK,
    RACKS_DESTROYED
  }

  /** Every disk of the cluster at one moment. */
  record Snapshot(long takenUs, List<SimDisk.Snapshot> disks) {}

  /** A rack that is out, and the configuration that was the latest as it left. */
  private record Absence(List<Machine<Node>> rack, long version, Runnable end) {}

  private final SimGroup group;
  private final Dice dice;
  private final String name;
  private final List<Machine<Node>> hosts;
  private final List<Machine<Node>> destroyed = new ArrayList<>();
  private Damage damage = Damage.NONE;
  private @Nullable Absence absence;
  private @Nullable Runnable endOfOutage;
  private boolean switchedOff;
  private boolean unchanged;

  Region(SimGroup group, Dice dice, String name) {
    this.group = group;
    this.dice = dice;
    this.name = name;
    hosts = group.hosts(name);
  }

  String name() {
    return name;
  }

  Damage damage() {
    return damage;
  }

  boolean isDark() {
    return endOfOutage != null;
  }

  boolean lacksARack() {
    return absence != null;
  }

  /** Whether {@code --unchanged} is true of the last loss. */
  boolean wasUnchanged() {
    return unchanged;
  }

  /** Where an operator can give a command. */
  List<Machine<Node>> desks() {
    return hosts.stream().filter(host -> host.running() && !isAway(host)).toList();
  }

  /** Whether any one rack has every write. */
  boolean isWhole() {
    return damage == Damage.NONE
        && desks().size() == hosts.size()
        && hosts.stream().map(Machine::get).allMatch(Region::seesThreeCopies);
  }

  private static boolean seesThreeCopies(Node node) {
    return node.controller().problem() == null
        && node.aftermath().problem() == null
        && node.shards().unavailable().isEmpty()
        && node.shards().map().states().stream().allMatch(shard -> shard.getCompleteCount() >= 3);
  }

  /** By a cut, a crash of every process or a power cut. */
  void darken() {
    switchedOff = dice.oneIn(2);
    if (switchedOff) {
      hosts.forEach(dice.oneIn(2) ? Machine::kill : Machine::powerOff);
      endOfOutage = () -> switchedOff = false;
    } else {
      cutOff();
    }
  }

  void cutOff() {
    endOfOutage = group.isolate(group.site(name))::heal;
  }

  void endOutage() {
    if (endOfOutage != null) {
      endOfOutage.run();
      endOfOutage = null;
      startHosts();
    }
  }

  /** The other two racks then save nothing, but objects can still leave them. */
  void loseTouchWithARack() {
    List<Machine<Node>> rack = anyRack();
    Runnable end = group.isolate(rack)::heal;
    absence = new Absence(rack, version(), end);
    if (dice.oneIn(2)) {
      rack.forEach(Machine::kill);
    }
  }

  void endAbsence() {
    if (absence != null) {
      absence.end().run();
      absence = null;
    }
    startHosts();
  }

  Snapshot snapshot() {
    return new Snapshot(
        group.world().nowNanos() / 1000,
        hosts.stream().map(host -> host.disk().snapshot()).toList());
  }

  /** With {@code onlyStores}, the controller's files stay, and so know more than the shards. */
  void putBack(Snapshot snapshot, boolean onlyStores) {
    hosts.forEach(Machine::powerOff);
    for (int index = 0; index < hosts.size(); index++) {
      hosts
          .get(index)
          .disk()
          .restore(snapshot.disks().get(index), file -> !onlyStores || ShardLosses.isOfStore(file));
    }
    if (!onlyStores) {
      group.forgetMapsOf(name);
    }
    destroyed.clear();
    strike(Damage.PUT_BACK, false);
  }

  /** The absent rack outlives the others, or else any one does. */
  void destroyTwoRacks() {
    destroyed.addAll(allButOneRack());
    for (Machine<Node> host : destroyed) {
      host.powerOff();
      host.disk().wipe();
    }
    strike(Damage.RACKS_DESTROYED, absence == null || absence.version() == version());
  }

  void emptyStoresOfTwoRacks() {
    emptyStores(allButOneRack());
  }

  void emptyAllStores() {
    emptyStores(hosts);
  }

  /** The cluster has taken the operator's word of its damage. Empty machines replace lost ones. */
  void declared() {
    damage = Damage.NONE;
    destroyed.clear();
    startHosts();
  }

  private void emptyStores(List<Machine<Node>> struck) {
    for (Machine<Node> host : struck) {
      host.kill();
      host.disk().wipe(ShardLosses::isOfStore);
    }
    strike(Damage.NONE, false);
  }

  private void strike(Damage next, boolean nothingChanged) {
    damage = next;
    unchanged = nothingChanged;
    endAbsence();
  }

  private List<Machine<Node>> allButOneRack() {
    List<Machine<Node>> spared = absence == null ? anyRack() : absence.rack();
    return hosts.stream().filter(host -> !spared.contains(host)).toList();
  }

  private List<Machine<Node>> anyRack() {
    var tags = group.tags(dice.pick(hosts));
    return hosts.stream().filter(host -> Objects.equals(group.tags(host), tags)).toList();
  }

  private void startHosts() {
    hosts.stream()
        .filter(host -> !switchedOff && !destroyed.contains(host) && !isAway(host))
        .forEach(Machine::start);
  }

  private boolean isAway(Machine<Node> host) {
    return absence != null && absence.rack().contains(host);
  }

  private long version() {
    return group.configurations().latest().getVersion();
  }

  @Override
  public String toString() {
    return name;
  }
}
