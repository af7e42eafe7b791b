package io.tenure.sim.model;

import java.util.ArrayList;
import java.util.List;

/** The configuration, and the records on every cluster's disks. Sets of rebuilds are bit masks. */
final class Group {
  static final int NOBODY = -1;

  enum Loss {
    NOTHING,
    LATEST_CHANGES,
    SHARD;

    Loss or(Loss other) {
      return compareTo(other) < 0 ? other : this;
    }
  }

  /** Versions are zero until the thing has happened. */
  static final class Cluster {
    int abandonedIn;
    int lostIn;
    boolean closed;

    /** The mark in the shard's log. */
    int wholeIn;

    int wholeInAtSnapshot;
    int versionAtSnapshot;
    boolean savedSinceSnapshot;

    Cluster copy() {
      var copy = new Cluster();
      copy.abandonedIn = abandonedIn;
      copy.lostIn = lostIn;
      copy.closed = closed;
      copy.wholeIn = wholeIn;
      copy.wholeInAtSnapshot = wholeInAtSnapshot;
      copy.versionAtSnapshot = versionAtSnapshot;
      copy.savedSinceSnapshot = savedSinceSnapshot;
      return copy;
    }

    void addTo(Fingerprint print) {
      print.add(abandonedIn).add(lostIn).add(closed).add(wholeIn);
      print.add(wholeInAtSnapshot).add(versionAtSnapshot).add(savedSinceSnapshot);
    }
  }

  /** Who keeps a seat's records for a time, and what they have. */
  static final class Keepers {
    final int holder;
    final int standby;
    Loss holderLoss = Loss.NOTHING;
    boolean standbyGone;
    Head home = Head.NONE;
    Head copy = Head.NONE;
    Head homeAtSnapshot = Head.NONE;
    Head copyAtSnapshot = Head.NONE;

    /** The holder is a seat, and the standby a cluster. */
    Keepers(int holder, int standby) {
      this.holder = holder;
      this.standby = standby;
    }

    boolean hadStandby() {
      return standby != NOBODY;
    }

    boolean hasStandby() {
      return hadStandby() && !standbyGone;
    }

    Keepers duplicate() {
      var other = new Keepers(holder, standby);
      other.holderLoss = holderLoss;
      other.standbyGone = standbyGone;
      other.home = home;
      other.copy = copy;
      other.homeAtSnapshot = homeAtSnapshot;
      other.copyAtSnapshot = copyAtSnapshot;
      return other;
    }

    void addTo(Fingerprint print) {
      print.add(holder).add(standby).add(holderLoss).add(standbyGone);
      List.of(home, copy, homeAtSnapshot, copyAtSnapshot).forEach(head -> head.addTo(print));
    }
  }

  static final class Seat {
    final int cluster;
    final int joinedIn;
    final List<Keepers> lists = new ArrayList<>();
    int removedIn;
    int heir;
    int firstUnfinished;
    Loss loss = Loss.NOTHING;

    Seat(int cluster, int joinedIn) {
      this.cluster = cluster;
      this.joinedIn = joinedIn;
    }

    Keepers current() {
      return lists.getLast();
    }

    /** The superseded lists that have yet to be handed over. */
    List<Keepers> unfinished() {
      return lists.subList(firstUnfinished, lists.size() - 1);
    }

    /** Those and the current one. */
    List<Keepers> inUse() {
      return lists.subList(firstUnfinished, lists.size());
    }

    Seat copy() {
      var copy = new Seat(cluster, joinedIn);
      lists.forEach(list -> copy.lists.add(list.duplicate()));
      copy.removedIn = removedIn;
      copy.heir = heir;
      copy.firstUnfinished = firstUnfinished;
      copy.loss = loss;
      return copy;
    }

    void addTo(Fingerprint print) {
      print.add(cluster).add(joinedIn).add(removedIn).add(heir).add(firstUnfinished).add(loss);
      print.add(lists.size());
      lists.forEach(list -> list.addTo(print));
    }
  }

  /**
   * @param knownVersion what its controller knew, which only 0.5.0 goes by
   * @param wholeIn the mark that its shard had; zero if that is void
   * @param trustedIn the version of the last {@code --keep-older}
   */
  record Rebuild(int version, int cluster, int knownVersion, int wholeIn, int trustedIn) {
    Rebuild trusted(int in) {
      return new Rebuild(version, cluster, knownVersion, wholeIn, in);
    }
  }

  final List<Cluster> clusters = new ArrayList<>();
  final List<Seat> seats = new ArrayList<>();
  final List<Rebuild> rebuilds = new ArrayList<>();
  int version;
  int era;

  Group copy() {
    var copy = new Group();
    clusters.forEach(cluster -> copy.clusters.add(cluster.copy()));
    seats.forEach(seat -> copy.seats.add(seat.copy()));
    copy.rebuilds.addAll(rebuilds);
    copy.version = version;
    copy.era = era;
    return copy;
  }

  void addTo(Fingerprint print) {
    print.add(version).add(era).add(seats.size()).add(rebuilds.size());
    clusters.forEach(cluster -> cluster.addTo(print));
    seats.forEach(seat -> seat.addTo(print));
    for (Rebuild each : rebuilds) {
      print.add(each.version).add(each.cluster).add(each.knownVersion);
      print.add(each.wholeIn).add(each.trustedIn);
    }
  }

  Seat seat(int id) {
    return seats.get(id);
  }

  Cluster cluster(int id) {
    return clusters.get(id);
  }

  /** The cluster of the list's holder. */
  int siteOf(Keepers list) {
    return seat(list.holder).cluster;
  }

  int presentSeatOf(int cluster) {
    for (int id = 0; id < seats.size(); id++) {
      if (seat(id).cluster == cluster && seat(id).removedIn == 0) {
        return id;
      }
    }
    return NOBODY;
  }

  boolean isOpen(int cluster) {
    return !cluster(cluster).closed && cluster(cluster).abandonedIn == 0;
  }

  boolean canCommit(int seat) {
    Keepers list = seat(seat).current();
    return isOpen(siteOf(list)) && (!list.hasStandby() || isOpen(list.standby));
  }

  int lastRebuildOf(int cluster) {
    int index = rebuilds.size() - 1;
    while (index != NOBODY && rebuilds.get(index).cluster != cluster) {
      index--;
    }
    return index;
  }

  /** Those that may have made that list's holder, or a later one, forget something. */
  int rebuildsSince(int seat, int list) {
    int found = 0;
    List<Keepers> lists = seat(seat).lists;
    for (int index = 0; index < rebuilds.size(); index++) {
      Rebuild rebuild = rebuilds.get(index);
      for (Keepers each : lists.subList(list, lists.size())) {
        if (siteOf(each) == rebuild.cluster && seat(each.holder).joinedIn < rebuild.version) {
          found |= 1 << index;
        }
      }
    }
    return found;
  }

  List<Rebuild> among(int mask) {
    var chosen = new ArrayList<Rebuild>();
    for (int index = 0; index < rebuilds.size(); index++) {
      if ((mask >> index & 1) != 0) {
        chosen.add(rebuilds.get(index));
      }
    }
    return chosen;
  }

  /** Whether each has had its {@code --keep-older} since any other cluster last lost something. */
  boolean areLossesAgreed(int mask) {
    for (Rebuild rebuild : among(mask)) {
      for (int id = 0; id < clusters.size(); id++) {
        int lostIn = id == rebuild.cluster ? cluster(id).abandonedIn : cluster(id).lostIn;
        if (lostIn >= rebuild.trustedIn) {
          return false;
        }
      }
    }
    return true;
  }

  /** Whether its only copy was with a cluster that had left when some cluster was rebuilt. */
  boolean isFenced(Keepers list) {
    Seat last = seat(list.holder);
    while (last.removedIn != 0 && seat(last.heir).cluster == last.cluster) {
      last = seat(last.heir);
    }
    return !list.hadStandby()
        && !rebuilds.isEmpty()
        && last.removedIn != 0
        && last.removedIn < rebuilds.getLast().version;
  }
}
