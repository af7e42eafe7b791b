package io.tenure.core.config;

import io.tenure.core.config.change.Handovers;
import io.tenure.core.config.change.Seats;
import io.tenure.core.gossip.Knowledge;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterCard;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.VoteCommand;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The release that every host of the group has reached. Each cluster's card gives its own, which
 * never falls, so the card of a dark cluster errs only on the safe side.
 */
final class GroupRelease {
  private final Knowledge knowledge;
  private final Release own;
  private @Nullable Release least;

  GroupRelease(Knowledge knowledge, Release own) {
    this.knowledge = knowledge;
    this.own = own;
    knowledge.held().onChange(() -> least = null);
    // Within one configuration it never falls, so the search ends at this host's own.
    knowledge.onNews(_ -> least = least != null && least.atLeast(own) ? least : null);
  }

  Release least() {
    if (least == null) {
      Set<Long> needed = Handovers.needed(knowledge.held().get(), knowledge.facts()::finished);
      least = knowledge.cards().leastRelease(needed);
    }
    return least;
  }

  /** The same of the joined clusters alone. */
  Release leastJoined() {
    return least().atLeast(own)
        ? least()
        : knowledge.cards().leastRelease(Seats.clusters(Seats.joined(knowledge.held().get())));
  }

  /**
   * Whoever proposes a version makes it, with the rules and fields of its own release. A host that
   * is removed, or of a cluster that nothing needs, may be older than the group.
   */
  void requireAbleToPropose(Peer from, VoteCommand command) {
    requireReached(least(), command.getRelease(), from);
  }

  static void requireReached(Release group, int stated, Object host) {
    if (!Release.stated(stated).atLeast(group)) {
      throw new Refusal(
          ErrorCode.UNAVAILABLE,
          "the group has moved on to release %s, and %s has not; ask a host of a joined cluster"
              .formatted(group, host));
    }
  }

  /** A dark cluster may have been upgraded since its last card, so only those that answer count. */
  static void requireNoneOlder(Configuration base, Configuration next, GroupSurvey survey) {
    List<Long> joined = Seats.clusters(Seats.joined(base));
    Release reached = survey.cards().leastRelease(joined.stream().filter(survey::answers).toList());
    for (Seat seat : Seats.joined(next)) {
      Release own = survey.release(seat.getClusterId());
      if (seat.getJoinedVersion() == next.getVersion() && !own.atLeast(reached)) {
        throw new Refusal(
            ErrorCode.INVALID,
            "%s has hosts of release %s, and the group has moved on to %s; upgrade them first"
                .formatted(seat.getCluster(), own, reached));
      }
    }
  }

  /**
   * A cluster that is too old to be asked looks dark. While it is running, no change may rest on
   * that.
   */
  static void requireNoneRefused(Configuration base, List<String> named, GroupSurvey survey) {
    Set<Long> needed = Handovers.needed(base, survey::finished);
    for (ClusterCard card : survey.cards().all()) {
      String why = survey.cards().whyRefused(card.getId());
      if (why != null
          && survey.isHeard(card.getId())
          && (needed.contains(card.getId()) || named.contains(card.getName()))) {
        throw new Refusal(ErrorCode.CHANGE_PENDING, why);
      }
    }
  }
}
