package io.tenure.sim.model;

import io.tenure.sim.model.Group.Keepers;
import io.tenure.sim.model.Group.Seat;
import org.jspecify.annotations.Nullable;

/** A group, with what the bounds and the invariants must remember of how it came to be. */
final class State {
  enum Invariant {
    /** No two seats' present holders hold it. */
    ONE_OBJECT,
    /** Until {@code --keep-older}, no seat comes to hold it without the last confirmed write. */
    NOT_OLDER
  }

  /** A verdict on a seat's candidate that has been reached, and has yet to commit. */
  record LateVerdict(int seat, Head about, Head verdict) {}

  final Bounds bounds;
  final Group group;
  private final Rule rule;
  int lastWrite;
  int moves;
  int changes;
  int losses;
  int snapshots;
  int breaks;
  boolean keptOlder;
  boolean upgraded;
  @Nullable LateVerdict late;

  /** What the step that led here broke. */
  @Nullable Invariant broken;

  private State(Bounds bounds, Rule rule, Group group) {
    this.bounds = bounds;
    this.rule = rule;
    this.group = group;
  }

  static State first(Bounds bounds, Rule rule) {
    int founders = 3;
    var state = new State(bounds, rule, new Group());
    state.group.version = 1;
    for (int cluster = 0; cluster < bounds.clusters(); cluster++) {
      state.group.clusters.add(new Group.Cluster());
    }
    for (int cluster = 0; cluster < founders; cluster++) {
      state.addSeat(cluster);
    }
    for (int seat = 0; seat < founders; seat++) {
      state.addList(seat, seat);
    }
    state.commit(0, Head.held(++state.lastWrite, 1), true);
    for (int cluster = 0; cluster < bounds.clusters(); cluster++) {
      state.takeSnapshot(cluster);
    }
    return state;
  }

  State next() {
    var next = new State(bounds, rule, group.copy());
    next.lastWrite = lastWrite;
    next.moves = moves;
    next.changes = changes;
    next.losses = losses;
    next.snapshots = snapshots;
    next.breaks = breaks;
    next.keptOlder = keptOlder;
    next.upgraded = upgraded;
    next.late = late;
    return next;
  }

  long fingerprint() {
    var print = new Fingerprint().add(lastWrite).add(moves).add(changes).add(losses);
    print.add(snapshots).add(breaks).add(keptOlder).add(upgraded);
    group.addTo(print);
    if (late != null) {
      late.about.addTo(print.add(late.seat));
      late.verdict.addTo(print);
    }
    return print.value();
  }

  /** The one in force. */
  Rule rule() {
    return rule != Rule.UPGRADE ? rule : upgraded ? Rule.BOTH_LINES : Rule.RELEASE_0_5_0;
  }

  boolean awaitsUpgrade() {
    return rule == Rule.UPGRADE && !upgraded;
  }

  boolean mayBreak() {
    return breaks < bounds.breaks();
  }

  int addSeat(int cluster) {
    group.seats.add(new Seat(cluster, group.version));
    return group.seats.size() - 1;
  }

  /** Its standby is the next joined cluster. */
  void addList(int seat, int holder) {
    int standby = Group.NOBODY;
    for (int step = bounds.clusters() - 1; bounds.standbys() && step > 0; step--) {
      int cluster = (group.seat(holder).cluster + step) % bounds.clusters();
      standby = group.presentSeatOf(cluster) == Group.NOBODY ? standby : cluster;
    }
    group.seat(seat).lists.add(new Keepers(holder, standby));
    dropLateVerdictOf(seat);
  }

  /** It also stands for a rack that goes away at this moment. */
  void takeSnapshot(int id) {
    for (Seat seat : group.seats) {
      for (Keepers list : seat.lists) {
        list.homeAtSnapshot = group.siteOf(list) == id ? list.home : list.homeAtSnapshot;
        list.copyAtSnapshot = list.standby == id ? list.copy : list.copyAtSnapshot;
      }
    }
    Group.Cluster cluster = group.cluster(id);
    cluster.wholeInAtSnapshot = cluster.wholeIn;
    cluster.versionAtSnapshot = group.version;
    cluster.savedSinceSnapshot = false;
  }

  /** A departure is no save, so a gathering or an absent rack can miss it unnoticed. */
  void commit(int seat, Head head, boolean isSave) {
    Keepers list = group.seat(seat).current();
    list.home = head;
    group.cluster(group.siteOf(list)).savedSinceSnapshot |= isSave;
    if (list.hasStandby() && !head.unconfirmed()) {
      list.copy = head;
      group.cluster(list.standby).savedSinceSnapshot = true;
    }
    dropLateVerdictOf(seat);
    if (head.isHeld() && head.write() < lastWrite && !keptOlder) {
      broken = Invariant.NOT_OLDER;
    }
    if (head.isHeld()
        && group.seats.stream().filter(each -> each.current().home.isHeld()).count() > 1) {
      broken = Invariant.ONE_OBJECT;
    }
  }

  void save(int seat) {
    commit(seat, Head.held(++lastWrite, group.seat(seat).current().home.generation()), true);
  }

  /** Those that present holders have, or carry for a seat that lacks them. */
  long objects() {
    return group.seats.stream()
        .map(seat -> seat.current().home)
        .filter(
            head ->
                head.isHeld()
                    || (head.isCarrying()
                        && group.seat(head.to()).current().home.generation() < head.generation()))
        .count();
  }

  private void dropLateVerdictOf(int seat) {
    if (late != null && late.seat == seat) {
      late = null;
    }
  }
}
