package io.tenure.core.layout;

import io.tenure.core.shard.Terms;
import io.tenure.core.wire.ShardPlacement;
import io.tenure.core.wire.ShardState;
import io.tenure.placement.Copy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Reads from a shard's state how far it has got toward its placement. */
final class Progress {
  private Progress() {}

  /** Whether the shard is on its placed hosts and no others, complete, and led by the first. */
  static boolean settled(ShardState shard) {
    List<String> placed = shard.getPlacement().getHostsList();
    return shard.getNext().getNumber() == 0
        && !placed.isEmpty()
        && shard.getOpen().getMembersCount() == placed.size()
        && shard.getOpen().getMembers(0).getHost().equals(placed.getFirst())
        && shard.getCompleteList().containsAll(placed);
  }

  /** Whether a term is opening or a copy is being made. Cheap, unlike {@link #settled}. */
  static boolean underWay(ShardState shard) {
    return shard.hasNext() || shard.getCompleteCount() < shard.getOpen().getMembersCount();
  }

  /** Whether the host is a member that has yet to get its copy. */
  static boolean isFilling(ShardState shard, String host) {
    return !shard.getCompleteList().contains(host) && Terms.hosts(shard.getOpen()).contains(host);
  }

  /** The hosts that are, or are meant to become, members. */
  static List<String> involved(ShardState shard) {
    return Stream.of(
            shard.getPlacement().getHostsList(),
            Terms.hosts(shard.getOpen()),
            Terms.hosts(shard.getNext()))
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  /**
   * The hosts whose disks the shard needs, or is about to. One that has left it may still have its
   * only complete copy, until the substitutes are complete.
   */
  static List<String> keepers(ShardState shard) {
    return Stream.of(involved(shard), Terms.holders(shard), shard.getFormerList())
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  /** The hosts that have left the shard for a while, and have its older copies. */
  static List<String> absent(ShardState shard) {
    ShardPlacement placement = shard.getPlacement();
    return Stream.concat(placement.getAwaitedList().stream(), placement.getKeepingList().stream())
        .toList();
  }

  /** What each of these placed hosts has of the shard. */
  static List<Copy> copies(ShardState shard, List<String> placed) {
    var copies = new ArrayList<Copy>();
    for (String host : placed) {
      boolean complete = shard.getCompleteList().contains(host);
      copies.add(new Copy(host, complete ? Copy.State.COMPLETE : Copy.State.PARTIAL));
    }
    return copies;
  }

  /**
   * Whether copying waits for a lost host, which it never does for a shard's last copy, nor for one
   * on a host that is spared its writes.
   */
  static boolean waiting(ShardState shard) {
    return shard.getPlacement().getAwaitedCount() > 0
        && shard.getPlacement().getSparedCount() == 0
        && shard.getCompleteList().stream()
                .filter(shard.getPlacement().getHostsList()::contains)
                .count()
            > 1;
  }
}
