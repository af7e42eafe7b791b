package io.tenure.core.config.change;

import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.Rebuild;
import io.tenure.core.wire.RebuildOrBuilder;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.ShardLoss;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides which rebuilt clusters go on from their older copies of one class. Where its standbys
 * have every write, a cluster's shards are left to be given up instead.
 *
 * <p>Those shards also have copies of other clusters' records, and an operator's word does not
 * cover them. So their lists lose their standbys, and are read from their holders alone.
 */
final class OlderCopies {
  private final Configuration.Builder next;
  private final int table;

  OlderCopies(Configuration.Builder next, int table) {
    this.next = next;
    this.table = table;
  }

  /** Of rebuilds whose operators have asked for that, keeps those that have nothing better. */
  void keep(List<Rebuild.Builder> asking) {
    List<Rebuild.Builder> keepers =
        asking.stream().filter(each -> lacksAStandby(each) || allMayBeAsOld(each)).toList();
    for (Rebuild.Builder keeper : keepers) {
      keeper.addKeptTables(table);
      for (KeeperList.Builder list : listsOf(keeper)) {
        int holder = list.getMembers(0);
        if (standbys(list).anyMatch(each -> concerns(keeper, each))
            && keepers.stream().noneMatch(each -> hasOnlyItsStandbys(each, holder))) {
          list.clearMembers().addMembers(holder).setLostStandbysIn(next.getVersion());
        }
      }
    }
  }

  /** If such a standby is abandoned later, the copies that are given up were the last ones. */
  void requireNoDarkStandby(ConfigChange.GiveUp change, Surroundings world) {
    standbysReliedOn(change.clusterId())
        .filter(seat -> !world.answers(seat.getClusterId()))
        .findFirst()
        .ifPresent(
            dark -> {
              throw NextConfiguration.invalid(
                  "%s has older copies that its standbys cannot replace while %s is dark. Bring that back or"
                      + " rebuild it. Or retire it, switch it off and abandon it, and then run"
                      + " `tenure cluster recover --keep-older` here",
                  change.cluster(), dark.getCluster());
            });
  }

  /**
   * Until such a loss is on record, that standby counts as sound. One that a rebuild has closed is
   * judged by that instead, so that no two give-ups wait for each other.
   */
  void requireNoLossAtAStandby(ConfigChange.GiveUp change, Surroundings world) {
    standbysReliedOn(change.clusterId())
        .filter(seat -> world.hasLost(seat.getClusterId(), table))
        .filter(seat -> !hasAnyClassClosed(seat.getClusterId()))
        .findFirst()
        .ifPresent(
            loser -> {
              throw new Refusal(
                  ErrorCode.CONFLICT,
                  ("%s has older copies that its standbys cannot replace while %s has lost shards too. Bring"
                          + " those back. Or give them up there, and then run `tenure cluster recover --keep-older` here")
                      .formatted(change.cluster(), loser.getCluster()));
            });
  }

  private boolean hasAnyClassClosed(long cluster) {
    return next.getClassesList().stream()
        .anyMatch(
            type -> new OlderCopies(next, type.getTable()).closing(cluster).findAny().isPresent());
  }

  /** Whether {@link #requireNoDarkStandby} refuses some cluster while one of these is dark. */
  boolean waitForAny(List<Seat> seats) {
    return next.getRebuildsList().stream()
        .flatMap(rebuild -> standbysReliedOn(rebuild.getClusterId()))
        .anyMatch(seats::contains);
  }

  private Stream<Seat> standbysReliedOn(long cluster) {
    return closing(cluster)
        .flatMap(rebuild -> lists().filter(list -> concerns(rebuild, list.getMembers(0))))
        .flatMap(OlderCopies::standbys)
        .map(member -> Seats.byId(next, member))
        .filter(seat -> seat.getAbandonedVersion() == 0);
  }

  /** False once all that the cluster had of the class has been handed over. */
  boolean areStillListed(RebuildOrBuilder rebuild) {
    return !listsOf(rebuild).isEmpty();
  }

  /** Of the joined clusters that share a list with it. */
  private boolean allMayBeAsOld(RebuildOrBuilder rebuild) {
    return areStillListed(rebuild)
        && listsOf(rebuild).stream()
            .flatMap(list -> list.getMembersList().stream())
            .map(member -> Seats.byId(next, member).getClusterId())
            .distinct()
            .filter(cluster -> Seats.of(next, cluster) != null)
            .allMatch(this::hasOlderCopies);
  }

  private boolean hasOlderCopies(long cluster) {
    return next.getRebuildsOrBuilderList().stream()
        .anyMatch(each -> each.getClusterId() == cluster && isOlder(each) && areStillListed(each));
  }

  /** A write waits for only one standby, so those of a list prove nothing unless all are sound. */
  private boolean lacksAStandby(RebuildOrBuilder rebuild) {
    return listsOf(rebuild).stream()
        .filter(list -> concerns(rebuild, list.getMembers(0)))
        .anyMatch(list -> list.getMembersCount() == 1 || standbys(list).anyMatch(this::isUnsound));
  }

  private boolean isUnsound(int standby) {
    Gone gone = Gone.in(next);
    return gone.isAbandoned(standby)
        || gone.gaveUpAll(standby, table)
        || closing(Seats.byId(next, standby).getClusterId()).anyMatch(this::isOlder)
        || next.getRebuildsOrBuilderList().stream()
            .anyMatch(each -> concerns(each, standby) && isOlder(each));
  }

  /** The rebuilds for which a cluster's shards are still closed, under any of its seats. */
  private Stream<? extends RebuildOrBuilder> closing(long cluster) {
    long lastLoss =
        next.getLossesList().stream()
            .filter(loss -> loss.getClusterId() == cluster)
            .filter(
                loss -> loss.getTablesList().stream().anyMatch(lost -> lost.getTable() == table))
            .mapToLong(ShardLoss::getVersion)
            .max()
            .orElse(0);
    return next.getRebuildsOrBuilderList().stream()
        .filter(each -> each.getClusterId() == cluster && each.getOlderTablesList().contains(table))
        .filter(each -> each.getVersion() >= lastLoss);
  }

  /** Copies that only await {@code --unchanged} are not, until the other word is given instead. */
  private boolean isOlder(RebuildOrBuilder rebuild) {
    boolean awaitsWord =
        !rebuild.getKeepsOlder() && rebuild.getSoundIfUnchangedList().contains(table);
    return rebuild.getKeptTablesList().contains(table)
        || (rebuild.getOlderTablesList().contains(table) && !awaitsWord);
  }

  /** Whether the holder has given up shards that the rebuild had closed. */
  private boolean hasOnlyItsStandbys(RebuildOrBuilder rebuild, int holder) {
    Seat seat = Seats.byId(next, holder);
    return seat.getClusterId() == rebuild.getClusterId()
        && seat.getJoinedVersion() <= rebuild.getVersion()
        && Gone.in(next).gaveUp(holder, table, Gone.Part.ANY) == Loss.SHARD;
  }

  private List<KeeperList.Builder> listsOf(RebuildOrBuilder rebuild) {
    return lists()
        .filter(list -> list.getMembersList().stream().anyMatch(each -> concerns(rebuild, each)))
        .toList();
  }

  private Stream<KeeperList.Builder> lists() {
    return next.getChainsBuilderList().stream()
        .filter(chain -> chain.getTable() == table)
        .flatMap(chain -> chain.getListsBuilderList().stream());
  }

  private static Stream<Integer> standbys(KeeperList.Builder list) {
    return list.getMembersList().stream().skip(1);
  }

  private boolean concerns(RebuildOrBuilder rebuild, int member) {
    return Rebuilds.concerns(rebuild, Seats.byId(next, member));
  }
}
