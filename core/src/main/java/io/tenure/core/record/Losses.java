package io.tenure.core.record;

import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.LostShards;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.ShardLoss;
import io.tenure.protocol.Ids;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which records may be missing, because an operator gave up a cluster or some of its shards. A
 * shard that was given up reopens empty, and its silence about a name proves nothing.
 */
public final class Losses {
  private final ConfigView configView;

  Losses(ConfigView configView) {
    this.configView = configView;
  }

  /** Whether the seat may have had a record of the name that is gone for good. */
  public boolean mayHaveTaken(int table, int seat, String id) {
    return ConfigView.current(configView.chain(table, seat)).getAfterLoss()
        || ofOnlyCopy(table, seat, id) != null;
  }

  /**
   * The latest loss of a shard that had the only copy of the name's record; null if there is none.
   *
   * @param subject a seat; in the directory, a slot
   */
  public @Nullable ShardLoss ofOnlyCopy(int table, int subject, String id) {
    for (ShardLoss loss : configView.group().configuration().getLossesList().reversed()) {
      if (has(loss, table, index(loss, id), lost -> lost.getKeptAloneList().contains(subject))) {
        return loss;
      }
    }
    return null;
  }

  /** Whether the cluster of a list's member has lost what it kept of the name as that member. */
  public boolean forgot(int member, int table, String id) {
    return anyOf(member, loss -> has(loss, table, index(loss, id), _ -> true));
  }

  /**
   * Whether this cluster, as a member of a list of so many, must keep silent about the served
   * shard's shard, so that the other members are asked instead. If the list cannot do without it,
   * it says that it has nothing: a lone keeper's records are known to be {@linkplain #ofOnlyCopy
   * lost}, and the other of two directory members has every entry.
   */
  public boolean abstains(int member, int members, ShardId shard) {
    return canSpareOne(members, shard.table())
        && anyOf(member, loss -> has(loss, shard.table(), shard.index(), _ -> true));
  }

  /** Whether the cluster of a list's member has lost any shard that it had as that member. */
  public boolean hasAny(int member) {
    return anyOf(member, _ -> true);
  }

  /** Whether a member of a directory list {@link #abstains} on the name. */
  public boolean abstains(int member, KeeperList list, String name) {
    return canSpareOne(list.getMembersCount(), ShardId.DIRECTORY)
        && forgot(member, ShardId.DIRECTORY, name);
  }

  public static Refusal forgotten() {
    return Refusals.unavailable("the shard that kept this record was lost and given up");
  }

  /** Refuses if this cluster {@link #abstains}. */
  public void requireMemory(int member, KeeperList list, ServedShard served) {
    if (abstains(member, list.getMembersCount(), served.primary().shard())) {
      throw forgotten();
    }
  }

  private static boolean canSpareOne(int members, int table) {
    return members > (table == ShardId.DIRECTORY ? 2 : 1);
  }

  private boolean anyOf(int member, Predicate<ShardLoss> test) {
    for (ShardLoss loss : configView.group().configuration().getLossesList()) {
      Seat seat = configView.seat(member);
      if (seat.getClusterId() == loss.getClusterId()
          && seat.getJoinedVersion() < loss.getVersion()
          && test.test(loss)) {
        return true;
      }
    }
    return false;
  }

  private static boolean has(ShardLoss loss, int table, int index, Predicate<LostShards> test) {
    return loss.getTablesList().stream()
        .filter(lost -> lost.getTable() == table && lost.getIndexesList().contains(index))
        .anyMatch(test);
  }

  private static int index(ShardLoss loss, String id) {
    return Ids.shard(Ids.hash(id), loss.getShardCount());
  }
}
