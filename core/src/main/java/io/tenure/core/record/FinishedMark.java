package io.tenure.core.record;

import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.ShardMark;

/**
 * What a shard notes as it forgets a deleted minted id: that the seat's earlier lists are finished.
 * It keeps a leftover copy in such a list from bringing the id back.
 *
 * <p>Release 0.2.0 could note that too early, if the holder changed its standbys just then. So its
 * marks are true of earlier holders, but perhaps not of the earlier lists of the same holder.
 *
 * @param below the lists before this one are said to be finished
 * @param surelyBelow the same, as noted by a release that is known to check it
 */
public record FinishedMark(int below, int surelyBelow) {
  public static FinishedMark of(ShardMark mark) {
    return new FinishedMark(mark.getFinishedBelow(), mark.getSurelyFinishedBelow());
  }

  public static FinishedMark of(ClusterAnswer answer) {
    return new FinishedMark(answer.getFinishedBelow(), answer.getSurelyFinishedBelow());
  }

  /** Notes that the lists before this one are finished. */
  static ShardMark.Builder raise(ShardMark.Builder mark, int list) {
    return mark.setFinishedBelow(Math.max(mark.getFinishedBelow(), list))
        .setSurelyFinishedBelow(Math.max(mark.getSurelyFinishedBelow(), list));
  }

  public FinishedMark and(FinishedMark other) {
    return new FinishedMark(Math.max(below, other.below), Math.max(surelyBelow, other.surelyBelow));
  }

  /** Whether every holder is finished that came before the one who began with that list. */
  public boolean provesHoldersBefore(int holderSince) {
    return holderSince <= below;
  }

  public boolean proves(ListChain chain, KeeperList list) {
    return list.getIndex() < surelyBelow
        || chain.getListsList().stream()
            .map(KeeperList::getHolderSince)
            .anyMatch(since -> since > list.getIndex() && provesHoldersBefore(since));
  }

  /** Whether it says that the list is finished, and may be wrong. */
  public boolean onlyClaims(ListChain chain, KeeperList list) {
    return list.getIndex() < below && !proves(chain, list);
  }
}
