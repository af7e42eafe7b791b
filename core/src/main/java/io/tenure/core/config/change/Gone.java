package io.tenure.core.config.change;

import io.tenure.core.gossip.ChainId;
import io.tenure.core.gossip.Places;
import io.tenure.core.wire.ConfigurationOrBuilder;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.LostShards;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.ShardLoss;
import io.tenure.protocol.Ids;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;

/**
 * The one rule for members that forgot. A list's member is <b>gone</b> for a name if it was
 * abandoned, or has given up the name's shard. It is then never counted and never awaited. If too
 * few members are left to tell what the list had, the list is <b>written off</b> for that name.
 *
 * <p>Members are seats, and names are given by their hashes. So a shard counts here even if only
 * damaged records of it were given up; {@code record.MissingRecord} tells their ids from the rest.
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

  /** Whether the configuration has on record that some of the seat's objects may be lost. */
  boolean hasWrittenOffAny(ListChain chain) {
    int table = chain.getTable();
    int seat = chain.getSubject();
    return chain.getListsList().getLast().getAfterLoss()
        || configuration.getWriteOffsList().stream()
            .anyMatch(each -> each.getTable() == table && each.getSubjectsList().contains(seat))
        || configuration.getLossesList().stream()
            .flatMap(loss -> loss.getTablesList().stream())
            .anyMatch(lost -> lost.getTable() == table && lost.getKeptAloneList().contains(seat));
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
  public boolean concerns(ShardLoss loss, int member) {
    Seat seat = Seats.byId(configuration, member);
    return seat.getClusterId() == loss.getClusterId()
        && seat.getJoinedVersion() < loss.getVersion()
        && loss.getVersion() <= asOf;
  }

  private boolean anyLoss(int member, int table, BiPredicate<ShardLoss, LostShards> test) {
    for (ShardLoss loss : configuration.getLossesList()) {
      if (concerns(loss, member)
          && loss.getTablesList().stream()
              .anyMatch(lost -> lost.getTable() == table && test.test(loss, lost))) {
        return true;
      }
    }
    return false;
  }
}
