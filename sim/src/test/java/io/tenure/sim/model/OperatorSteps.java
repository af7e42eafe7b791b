package io.tenure.sim.model;

import static io.tenure.sim.model.Group.NOBODY;

import io.tenure.sim.model.Group.Keepers;
import io.tenure.sim.model.Group.Loss;
import io.tenure.sim.model.Group.Seat;
import io.tenure.sim.model.Step.Act;
import java.util.List;

/** What operators can do next: changes of configuration, and the runbook for each kind of loss. */
final class OperatorSteps {
  private final State state;
  private final Group group;
  private final List<Step> steps;
  private final boolean mayChange;
  private final boolean mayLose;

  OperatorSteps(State state, List<Step> steps) {
    this.state = state;
    group = state.group;
    this.steps = steps;
    mayChange = state.changes < state.bounds.changes();
    mayLose = state.losses < state.bounds.losses();
  }

  void addAll() {
    // Only a later loss can tell that there was one.
    if (mayChange && mayLose) {
      steps.add(new Step(Act.OTHER_CHANGE, 0, 0, changed()));
    }
    if (state.awaitsUpgrade() && !group.rebuilds.isEmpty() && state.objects() <= 1) {
      State next = state.next();
      next.upgraded = true;
      next.late = null;
      steps.add(new Step(Act.UPGRADE, 0, 0, next));
    }
    for (int cluster = 0; cluster < group.clusters.size(); cluster++) {
      if (group.cluster(cluster).abandonedIn != 0) {
        continue;
      }
      if (mayChange) {
        addChanges(cluster);
      }
      if (keepsAnyList(cluster)) {
        addWord(cluster);
        if (mayLose) {
          addLosses(cluster);
        }
      }
    }
  }

  private boolean keepsAnyList(int cluster) {
    return group.seats.stream()
        .flatMap(seat -> seat.inUse().stream())
        .anyMatch(list -> group.siteOf(list) == cluster || list.standby == cluster);
  }

  private void addChanges(int cluster) {
    int seat = group.presentSeatOf(cluster);
    if (seat == NOBODY) {
      State next = changed();
      int added = next.addSeat(cluster);
      next.addList(added, added);
      steps.add(new Step(Act.ADD, cluster, 0, next));
      return;
    }
    for (int heir = 0; heir < group.clusters.size(); heir++) {
      if (heir != cluster && group.presentSeatOf(heir) != NOBODY) {
        State next = changed();
        endSeat(next, seat, group.presentSeatOf(heir));
        steps.add(new Step(Act.RETIRE, cluster, heir, next));
      }
    }
  }

  /** {@code --keep-older} covers the cluster's own rebuilds, and those of what it has inherited. */
  private void addWord(int cluster) {
    int covered = 0;
    for (int index = 0; index < group.rebuilds.size(); index++) {
      covered |= group.rebuilds.get(index).cluster() == cluster ? 1 << index : 0;
    }
    for (int seat = 0; seat < group.seats.size(); seat++) {
      boolean holds = group.siteOf(group.seat(seat).current()) == cluster;
      covered |= holds ? group.rebuildsSince(seat, 0) : 0;
    }
    boolean closed = group.cluster(cluster).closed;
    if (!closed && group.areLossesAgreed(covered)) {
      return;
    }
    State next = state.next();
    next.keptOlder = true;
    next.group.cluster(cluster).closed = false;
    nextVersion(next.group);
    for (int index = 0; index < group.rebuilds.size(); index++) {
      if ((covered >> index & 1) != 0) {
        next.group.rebuilds.set(index, group.rebuilds.get(index).trusted(next.group.version));
      }
    }
    if (closed) {
      int rebuiltIn = group.rebuilds.get(group.lastRebuildOf(cluster)).version();
      writeOff(next.group, cluster, Loss.LATEST_CHANGES, rebuiltIn);
    }
    steps.add(new Step(Act.KEEP_OLDER, cluster, 0, next));
  }

  private void addLosses(int id) {
    Group.Cluster cluster = group.cluster(id);
    addRebuild(Act.PUT_BACK, id);
    if (group.isOpen(id)) {
      if (state.snapshots < state.bounds.snapshots()) {
        State next = state.next();
        next.snapshots++;
        next.takeSnapshot(id);
        steps.add(new Step(Act.SNAPSHOT, id, 0, next));
      }
      addRebuild(Act.REBUILD, id);
      // A rack that missed a loss of its own cluster counts as put back.
      if (cluster.lostIn <= cluster.versionAtSnapshot) {
        addRebuild(Act.REBUILD_FROM_ABSENT_RACK, id);
        if (!cluster.savedSinceSnapshot) {
          addRebuild(Act.GATHER, id);
        }
      }
    }
    addWriteOff(Act.GIVE_UP, id);
    if (group.presentSeatOf(id) == NOBODY) {
      addWriteOff(Act.ABANDON, id);
    }
  }

  private void addRebuild(Act how, int id) {
    State next = state.next();
    Group.Cluster cluster = next.group.cluster(id);
    if (how != Act.REBUILD) {
      replaceDisks(next.group, id, true);
      cluster.wholeIn = cluster.wholeInAtSnapshot;
      cluster.closed |= how == Act.PUT_BACK || cluster.savedSinceSnapshot;
    }
    // Only the controller of an absent rack is as old as its shards.
    int known = how == Act.REBUILD_FROM_ABSENT_RACK ? cluster.versionAtSnapshot : group.version;
    boolean isOld = state.rule() == Rule.RELEASE_0_5_0;
    int wholeIn = isOld || how == Act.PUT_BACK ? 0 : cluster.wholeIn;
    nextEra(next, id);
    next.group.rebuilds.add(
        new Group.Rebuild(next.group.version, id, isOld ? known - 1 : 0, wholeIn, 0));
    replaceSeat(next, id);
    steps.add(new Step(how, id, 0, next));
  }

  private void addWriteOff(Act how, int id) {
    State next = state.next();
    next.group.cluster(id).closed = false;
    nextEra(next, id);
    replaceDisks(next.group, id, false);
    writeOff(next.group, id, Loss.SHARD, next.group.version);
    if (how == Act.ABANDON) {
      next.group.cluster(id).abandonedIn = next.group.version;
    } else {
      replaceSeat(next, id);
    }
    steps.add(new Step(how, id, 0, next));
  }

  private State changed() {
    State next = state.next();
    next.changes++;
    nextVersion(next.group);
    return next;
  }

  /** Logs are marked at once, which is the most that the first line can ever rule out. */
  private static void nextVersion(Group group) {
    group.version++;
    for (int id = 0; id < group.clusters.size(); id++) {
      if (group.isOpen(id)) {
        group.cluster(id).wholeIn = group.version;
      }
    }
  }

  private static void nextEra(State next, int loser) {
    next.losses++;
    next.late = null;
    next.group.era++;
    nextVersion(next.group);
    next.group.cluster(loser).lostIn = next.group.version;
  }

  private static void endSeat(State next, int seat, int heir) {
    next.group.seat(seat).removedIn = next.group.version;
    next.group.seat(seat).heir = heir;
    for (int id = 0; id < next.group.seats.size(); id++) {
      List<Keepers> lists = next.group.seat(id).lists;
      if (!lists.isEmpty() && lists.getLast().holder == seat) {
        next.addList(id, heir);
      }
    }
  }

  private static void replaceSeat(State next, int cluster) {
    int old = next.group.presentSeatOf(cluster);
    if (old != NOBODY) {
      int seat = next.addSeat(cluster);
      endSeat(next, old, seat);
      next.addList(seat, seat);
    }
  }

  /** By the snapshot's, or else by empty ones. */
  private static void replaceDisks(Group group, int cluster, boolean fromSnapshot) {
    for (Seat seat : group.seats) {
      for (Keepers list : seat.lists) {
        if (group.siteOf(list) == cluster) {
          list.home = fromSnapshot ? list.homeAtSnapshot : Head.NONE;
        }
        if (list.standby == cluster) {
          list.copy = fromSnapshot ? list.copyAtSnapshot : Head.NONE;
        }
      }
    }
  }

  /** Of what the cluster kept under its seats from before that version. */
  private static void writeOff(Group group, int cluster, Loss loss, int before) {
    for (Seat seat : group.seats) {
      for (Keepers list : seat.inUse()) {
        if (group.siteOf(list) == cluster && group.seat(list.holder).joinedIn < before) {
          list.holderLoss = list.holderLoss.or(loss);
        }
        list.standbyGone |= list.standby == cluster;
        if (!list.hasStandby()) {
          seat.loss = seat.loss.or(list.holderLoss);
        }
      }
    }
  }
}
