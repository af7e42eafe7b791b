package io.tenure.core.config.change;

import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One change of a directory slot's keepers that is made in place: those who stay keep their entries
 * as they are, and only the places that change hands are shipped.
 *
 * <p>What must hold before the earlier list can be forgotten is that every majority of the later
 * one knows of every name that was decided. The rules here are the cheapest ways to that.
 */
public record Places(KeeperList from, KeeperList to) {
  /** With fewer, a keeper that loses a shard relies on the other's having every entry. */
  private static final int FEWEST_THAT_MAY_DIFFER = 3;

  /** The change that superseded a list; null unless it is made in place. */
  public static @Nullable Places after(ListChain chain, int index) {
    for (int i = 1; i < chain.getListsCount(); i++) {
      if (chain.getLists(i - 1).getIndex() == index && isInPlace(chain.getLists(i))) {
        return new Places(chain.getLists(i - 1), chain.getLists(i));
      }
    }
    return null;
  }

  /** Whether the list's members share their entries with the list before it. */
  public static boolean isInPlace(KeeperList list) {
    return list.getInPlaceSince() != 0;
  }

  /** The list's part of its entries' keys. */
  public static int keyIndex(KeeperList list) {
    return isInPlace(list) ? list.getHolderSince() : list.getIndex();
  }

  public static int majority(KeeperList list) {
    return list.getMembersCount() / 2 + 1;
  }

  /**
   * How many keepers speak for a list of so many once a later list votes with it. In a list of two
   * every earlier quorum was both, so either has every vote.
   */
  public static int quorumOnceSuperseded(int keepers) {
    return keepers == 2 ? 1 : keepers / 2 + 1;
  }

  public List<Integer> leavers() {
    return onlyIn(from, to);
  }

  public List<Integer> newcomers() {
    return onlyIn(to, from);
  }

  /**
   * Whether an entry need only reach the newcomers. A later majority then has one of them in it, or
   * else is large enough to be an earlier majority too.
   */
  public boolean newcomersSuffice() {
    return to.getMembersCount() >= FEWEST_THAT_MAY_DIFFER && majority(to) >= majority(from);
  }

  /** Whether only the leavers need ship, since each newcomer can then stand for one of them. */
  public boolean leaversSuffice() {
    return newcomersSuffice() && to.getMembersCount() == from.getMembersCount();
  }

  private static List<Integer> onlyIn(KeeperList one, KeeperList other) {
    return one.getMembersList().stream()
        .filter(id -> !other.getMembersList().contains(id))
        .toList();
  }
}
