package io.tenure.core.config.change;

import io.tenure.core.gossip.ChainId;
import io.tenure.core.gossip.Places;
import io.tenure.core.wire.ConfigurationOrBuilder;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.LostShards;
import io.tenure.core.wire.Ruin;
import io.tenure.core.wire.RuinedRecords;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.ShardLoss;
import io.tenure.protocol.Ids;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * The one rule for members that forgot. A list's member is <b>gone</b> for a name if it was
 * abandoned, or has given up the name's shard. It is then never counted and never awaited. If too
 * few members are left to tell what the list had, the list is <b>written off</b> for that name.
 *
 * <p>Members are seats, and names are given by their hashes.
 *
 * @param asOf what later versions did is left out
 */
public record Gone(ConfigurationOrBuilder configuration, long asOf) {
  public static Gone in(ConfigurationOrBuilder configuration) {
    return new Gone(configuration, configuration.getVersion());
  }

  public boolean isAbandoned(int member) {
    long version = Seats.byId(configuration, member).getAbandonedVersion();
    return version != 0 && version <= asOf;
  }

  public boolean forgot(int member, int table, long hash) {
    return anyLoss(member, table, (loss, lost) -> covers(loss, lost, hash));
  }

  /** Whether it has given up that shard, of its own cluster's. */
  public boolean forgotShard(int member, int table, int index) {
    return anyLoss(member, table, (_, lost) -> lost.getIndexesList().contains(index));
  }

  /** Whether it was abandoned, or gave that shard up, in a later version than that one. */
  public boolean wentAfter(long version, int member, int table, int index) {
    return (isAbandoned(member) && !new Gone(configuration, version).isAbandoned(member))
        || anyLoss(
            member,
            table,
            (loss, lost) -> loss.getVersion() > version && lost.getIndexesList().contains(index));
  }

  /** Whether it has given up that shard with all that was in it, and not just damaged records. */
  public boolean emptiedShard(int member, int table, int index) {
    return anyLoss(
        member,
        table,
        (_, lost) ->
            lost.getIndexesList().contains(index)
                && lost.getRuinedList().stream().noneMatch(each -> each.getIndex() == index));
  }

  /**
   * Whether a class's list can be read for the name, even if it is written off: its holder, or each
   * of its standbys, has lost at most damaged records. Only what they lack is then lost.
   */
  public boolean isStillRead(int table, KeeperList list, long hash) {
    return keepsTheRest(list.getMembers(0), table, hash) || standbysKeepTheRest(table, list, hash);
  }

  /** False if it has none. */
  public boolean standbysKeepTheRest(int table, KeeperList list, long hash) {
    return list.getMembersCount() > 1
        && list.getMembersList().stream().skip(1).allMatch(each -> keepsTheRest(each, table, hash));
  }

  /** Whether the member still has what it had of an object, unless that was a damaged record. */
  public boolean keepsTheRest(int member, int table, long hash) {
    return table != ChainId.DIRECTORY
        && !isAbandoned(member)
        && !anyLoss(
            member,
            table,
            (loss, lost) ->
                covers(loss, lost, hash)
                    && emptiedShard(member, table, Ids.shard(hash, loss.getShardCount())));
  }

  /**
   * Whether all that the member has given up in the name's shard are damaged records whose keys are
   * known to be others.
   */
  public boolean lostOnlyOthers(int member, int table, long hash, Predicate<Ruin> isOther) {
    return keepsTheRest(member, table, hash) && !mayHaveGivenUp(member, table, hash, isOther);
  }

  /** The same of every cluster. */
  public boolean allLostOnlyOthers(int table, long hash, Predicate<Ruin> isOther) {
    return configuration.getSeatsList().stream()
        .noneMatch(seat -> mayHaveGivenUp(seat.getId(), table, hash, isOther));
  }

  private boolean mayHaveGivenUp(int member, int table, long hash, Predicate<Ruin> isOther) {
    return anyLoss(
        member,
        table,
        (loss, lost) ->
            covers(loss, lost, hash)
                && lost.getRuinedList().stream()
                    .filter(each -> each.getIndex() == Ids.shard(hash, loss.getShardCount()))
                    .noneMatch(each -> areOthers(each, isOther)));
  }

  private static boolean areOthers(RuinedRecords ruined, Predicate<Ruin> isOther) {
    List<Ruin> digests = ruined.getDigestsList();
    return digests.stream().allMatch(isOther)
        && digests.stream().map(Ruin::getPosition).toList().containsAll(ruined.getPositionsList());
  }

  public boolean forgotAny(int member, int table) {
    return anyLoss(member, table, (_, _) -> true);
  }

  public boolean isGone(int member, int table, long hash) {
    return isAbandoned(member) || forgot(member, table, hash);
  }

  public boolean isGoneForAny(int member, int table) {
    return isAbandoned(member) || forgotAny(member, table);
  }

  /** A class's list is read from its holder or all its standbys, and a slot's from a quorum. */
  public boolean writesOff(int table, List<Integer> members, long hash) {
    long gone = members.stream().filter(member -> isGone(member, table, hash)).count();
    return table == ChainId.DIRECTORY
        ? members.size() - gone < Places.quorumOnceSuperseded(members.size())
        : isGone(members.getFirst(), table, hash) && gone >= Math.min(2, members.size());
  }

  /** Whether abandonments alone write a class's list off, and so for every name. */
  public boolean abandons(List<Integer> members) {
    return isAbandoned(members.getFirst())
        && members.stream().filter(this::isAbandoned).count() >= Math.min(2, members.size());
  }

  /** Shards are ranges of hashes, and where ranges overlap, one of them begins. */
  public boolean writesOffAny(int table, List<Integer> members) {
    return LongStream.concat(LongStream.of(0), firstHashesOfLostShards(table))
        .anyMatch(hash -> writesOff(table, members, hash));
  }

  /** The latest version in which any cluster gave up the name's shard; 0 if none has. */
  public long lastLoss(int table, long hash) {
    return configuration.getLossesList().stream()
        .filter(
            loss ->
                loss.getTablesList().stream()
                    .anyMatch(lost -> lost.getTable() == table && covers(loss, lost, hash)))
        .mapToLong(ShardLoss::getVersion)
        .filter(version -> version <= asOf)
        .max()
        .orElse(0);
  }

  public static boolean covers(ShardLoss loss, LostShards lost, long hash) {
    return lost.getIndexesList().contains(Ids.shard(hash, loss.getShardCount()));
  }

  private LongStream firstHashesOfLostShards(int table) {
    return configuration.getLossesList().stream()
        .flatMapToLong(
            loss ->
                loss.getTablesList().stream()
                    .filter(lost -> lost.getTable() == table)
                    .flatMap(lost -> lost.getIndexesList().stream())
                    .mapToLong(index -> Math.ceilDiv((long) index << 32, loss.getShardCount())));
  }

  /** A cluster forgets what it kept under its earlier seats, not what it keeps under later ones. */
  private boolean anyLoss(int member, int table, BiPredicate<ShardLoss, LostShards> test) {
    for (ShardLoss loss : configuration.getLossesList()) {
      Seat seat = Seats.byId(configuration, member);
      if (seat.getClusterId() == loss.getClusterId()
          && seat.getJoinedVersion() < loss.getVersion()
          && loss.getVersion() <= asOf
          && loss.getTablesList().stream()
              .anyMatch(lost -> lost.getTable() == table && test.test(loss, lost))) {
        return true;
      }
    }
    return false;
  }
}
