package io.tenure.core.layout;

import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.ShardTerm;
import java.util.List;

/** Reads from a shard's state how far it has got toward its placement. */
final class Progress {
  private Progress() {}

  static ShardId id(ShardState shard) {
    return new ShardId(shard.getPlacement().getTable(), shard.getPlacement().getIndex());
  }

  static List<String> hosts(ShardTerm term) {
    return term.getMembersList().stream().map(ShardMember::getHost).toList();
  }

  /** Whether the shard is on its placed hosts and no others, complete, and led by the first. */
  static boolean settled(ShardState shard) {
    List<String> placed = shard.getPlacement().getHostsList();
    return shard.getNext().getNumber() == 0
        && !placed.isEmpty()
        && shard.getOpen().getMembersCount() == placed.size()
        && shard.getOpen().getMembers(0).getHost().equals(placed.getFirst())
        && shard.getCompleteList().containsAll(placed);
  }

  /** Whether the host is, or is meant to become, a member. */
  static boolean involves(ShardState shard, String host) {
    return shard.getPlacement().getHostsList().contains(host)
        || hosts(shard.getOpen()).contains(host)
        || hosts(shard.getNext()).contains(host);
  }

  /** Whether copying waits for a lost host, which it never does for a shard's last copy. */
  static boolean waiting(ShardState shard) {
    return shard.getPlacement().getAwaitedCount() > 0 && shard.getCompleteCount() > 1;
  }
}
