package io.tenure.core.config.change;

import io.tenure.core.wire.ConfigurationOrBuilder;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.LostShards;
import io.tenure.core.wire.Rebuild;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.ShardLoss;
import io.tenure.protocol.Ids;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * The one rule for members that forgot. A list's member is <b>gone</b> for a name if it was
 * abandoned, or has given up the name's shard. It is then never counted and never awaited. If too
 * few members are left to tell what the list had, the list is <b>written off</b> for that name.
 *
 * <p>A member is <b>older</b> if it was rebuilt, and an operator has kept copies that may lack
 * writes. They are still read, but prove nothing: as a standby it counts as gone.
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

  /** Whether a later version abandoned any cluster, or gave anything up. A rebuild always does. */
  public boolean anyAfter(long version) {
    return LongStream.concat(
            configuration.getLossesList().stream().mapToLong(ShardLoss::getVersion),
            configuration.getSeatsList().stream().mapToLong(Seat::getAbandonedVersion))
        .anyMatch(wentIn -> wentIn > version && wentIn <= asOf);
  }

  /** Which of a table's shards are meant. Each cluster has its own number of them. */
  public interface Part {
    Part ANY = (_, _) -> true;

    boolean has(int index, int shardCount);

    static Part shard(int wanted) {
      return (index, _) -> index == wanted;
    }

    static Part with(long hash) {
      return (index, shardCount) -> index == Ids.shard(hash, shardCount);
    }
  }

  /** The most that a member has lost of those shards, in either way. */
  public Loss lost(int member, int table, Part part) {
    return isAbandoned(member) ? Loss.SHARD : gaveUp(member, table, part);
  }

  /** The most that it has given up of them. */
  public Loss gaveUp(int member, int table, Part part) {
    return gaveUpAfter(0, member, table, part);
  }

  public boolean isOlder(int member, int table) {
    return isOlderAfter(0, member, table);
  }

  /** Whether it has all that it was ever given of the table. */
  public boolean isSound(int member, int table) {
    return lost(member, table, Part.ANY) == Loss.NOTHING && !isOlder(member, table);
  }

  /** Whether it was abandoned, gave any of them up or became older, in a later version. */
  public boolean wentAfter(long version, int member, int table, Part part) {
    return (isAbandoned(member) && !new Gone(configuration, version).isAbandoned(member))
        || gaveUpAfter(version, member, table, part).isWrittenOff()
        || isOlderAfter(version, member, table);
  }

  /** A class's list is read from its holder or all its standbys, and a slot's from a quorum. */
  public boolean writesOff(int table, List<Integer> members, long hash) {
    Predicate<Integer> isGone = member -> lost(member, table, Part.with(hash)).isWrittenOff();
    long gone = members.stream().filter(isGone).count();
    return table == ChainId.DIRECTORY
        ? members.size() - gone < Places.quorumOnceSuperseded(members.size())
        : isGone.test(members.getFirst())
            && (gone >= Math.min(2, members.size())
                || members.stream().skip(1).anyMatch(standby -> isOlder(standby, table)));
  }

  /** The most that a list has lost of any name. */
  Loss ofList(int table, List<Integer> members) {
    if (writesOffAny(table, members)) {
      return Loss.SHARD;
    }
    boolean standbysHaveAll =
        members.size() > 1 && members.stream().skip(1).allMatch(each -> isSound(each, table));
    return isOlder(members.getFirst(), table) && !standbysHaveAll
        ? Loss.LATEST_CHANGES
        : Loss.NOTHING;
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
            .filter(each -> each.getTable() == table && each.getSubjectsList().contains(seat))
            .anyMatch(
                each ->
                    new Gone(configuration, each.getVersion())
                        .writesOffAny(table, each.getMembersList()))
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

  /** It has been older since its rebuild, but hosts hear of that only with the operator's word. */
  private boolean isOlderAfter(long version, int member, int table) {
    for (Rebuild rebuild : configuration.getRebuildsList()) {
      if (rebuild.getMergedTablesList().contains(table)
          && rebuild.getTrustedIn() > version
          && rebuild.getVersion() <= asOf
          && Rebuilds.concerns(rebuild, Seats.byId(configuration, member))) {
        return true;
      }
    }
    return false;
  }

  private Loss gaveUpAfter(long version, int member, int table, Part part) {
    Loss most = Loss.NOTHING;
    for (ShardLoss loss : configuration.getLossesList()) {
      for (LostShards lost : loss.getTablesList()) {
        if (lost.getTable() == table && loss.getVersion() > version && concerns(loss, member)) {
          for (int index : lost.getIndexesList()) {
            if (part.has(index, loss.getShardCount())) {
              boolean onlyRecords =
                  lost.getRuinedList().stream().anyMatch(each -> each.getIndex() == index);
              most = most.max(onlyRecords ? Loss.RECORD : Loss.SHARD);
            }
          }
        }
      }
    }
    return most;
  }
}
