package io.tenure.core.directory;

import io.tenure.core.config.change.Places;
import io.tenure.core.port.Release;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Key;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.DirectoryEntry;
import io.tenure.core.wire.Drained;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.ShardMark;
import java.util.ArrayList;
import java.util.List;

/** Which entries this cluster still has to keep, and how it lets go of the others. */
public final class Keeping {
  private Keeping() {}

  /** Whether entries may be packed. A release before 0.5 would take a packed name for a new one. */
  static boolean hasPages(ConfigView configView) {
    return configView.groupRuns(Release.V0_5);
  }

  /** The lists whose quorums a ballot needs, oldest first. They share one entry in each cluster. */
  static List<KeeperList> voting(ConfigView configView, ListChain chain) {
    KeeperList current = ConfigView.current(chain);
    if (!Places.isInPlace(current)) {
      return List.of(current);
    }
    var lists = new ArrayList<>(configView.unfinished(chain).reversed());
    lists.add(current);
    return lists;
  }

  /** Whether no list that has this cluster on it, and is not finished, keeps entries so keyed. */
  public static boolean isOver(ConfigView configView, int slot, int keyIndex) {
    ListChain chain = configView.chain(ShardId.DIRECTORY, slot);
    KeeperList current = ConfigView.current(chain);
    return keyIndex <= Places.keyIndex(current)
        && !keeps(configView, current, keyIndex)
        && configView.unfinished(chain).stream().noneMatch(l -> keeps(configView, l, keyIndex));
  }

  /**
   * Must be done before an entry is removed. A proposer that has not heard of a list's end would
   * otherwise take this cluster's blank for a vote in that list.
   */
  public static Async<Done> close(ConfigView configView, ServedShard served, Key key) {
    ListChain chain = configView.chain(ShardId.DIRECTORY, key.subject());
    int oldest = voting(configView, chain).getFirst().getIndex();
    return served.raise(
        ServedShard.seatMark(key.subject()),
        mark -> mark.setOpenFrom(Math.max(mark.getOpenFrom(), oldest)));
  }

  /** The shard has removed no entry of a list that was current in that version or a later one. */
  public static long wholeSince(ConfigView configView, ServedShard served) {
    long since = 0;
    for (ListChain chain : configView.chains(ShardId.DIRECTORY)) {
      ShardMark mark = served.mark(ServedShard.seatMark(chain.getSubject()));
      int openFrom = Math.max(mark.getOpenFrom(), mark.getMaybeClosedBelow());
      if (openFrom > 0) {
        long opened =
            chain.getListsList().stream()
                .filter(list -> list.getIndex() >= openFrom && Places.isInPlace(list))
                .mapToLong(KeeperList::getInPlaceSince)
                .min()
                .orElse(Long.MAX_VALUE);
        since = Math.max(since, opened);
      }
    }
    return since;
  }

  static void requireOpen(ConfigView configView, ServedShard served, int slot, int oldestList) {
    int openFrom = served.mark(ServedShard.seatMark(slot)).getOpenFrom();
    if (oldestList < openFrom) {
      recall(configView, slot, openFrom);
      throw Refusals.unavailable("the directory slot has changed hands meanwhile");
    }
  }

  /**
   * A keeper that cannot tell whether it has closed a list does not vote there with a blank. Any
   * other entry was never removed, or is a decision.
   */
  static void requireRemembered(
      ServedShard served, int slot, int oldestList, DirectoryEntry entry) {
    if (entry.getPromised() == 0
        && !entry.getDecided()
        && oldestList < served.mark(ServedShard.seatMark(slot)).getMaybeClosedBelow()) {
      throw Refusals.unavailable("this keeper may have handed the name's entry over");
    }
  }

  /**
   * Spreads again that the lists before {@code oldest} are finished, as a stored record proves.
   * Gossip saves such news late, so a power cut can take it from every host. The record would then
   * refuse all ballots for ever, including those that are needed to finish the lists once more.
   */
  static void recall(ConfigView configView, int slot, int oldest) {
    if (voting(configView, configView.chain(ShardId.DIRECTORY, slot)).getFirst().getIndex()
        < oldest) {
      var fact =
          Drained.newBuilder()
              .setTable(ShardId.DIRECTORY)
              .setSubject(slot)
              .setIndex(oldest)
              .setCoversEarlier(true)
              .setVersion(configView.version());
      configView.control().announce(List.of(fact.build()));
    }
  }

  private static boolean keeps(ConfigView configView, KeeperList list, int keyIndex) {
    return Places.keyIndex(list) == keyIndex
        && list.getMembersList().stream().anyMatch(configView::isOurs);
  }
}
