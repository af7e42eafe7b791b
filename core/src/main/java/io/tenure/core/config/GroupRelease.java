package io.tenure.core.config;

import io.tenure.core.config.change.Chains;
import io.tenure.core.config.change.Handovers;
import io.tenure.core.config.change.Seats;
import io.tenure.core.gossip.Knowledge;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterCard;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Seat;
import io.tenure.protocol.wire.ErrorCode;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The release that every host of the group has reached. Each cluster's card gives its own, which
 * never falls, so the card of a dark cluster errs only on the safe side.
 */
final class GroupRelease {
  private final Knowledge knowledge;
  private @Nullable Release least;

  GroupRelease(Knowledge knowledge) {
    this.knowledge = knowledge;
    knowledge.held().onChange(() -> least = null);
    knowledge.onNews(_ -> least = null);
  }

  Release least() {
    if (least == null) {
      least = leastOf(involved(), knowledge);
    }
    return least;
  }

  /** A dark cluster may have been upgraded since its last card, so only those that answer count. */
  static void requireNoneOlder(Configuration base, Configuration next, GroupSurvey survey) {
    Release reached =
        leastOf(
            Seats.joined(base).stream().filter(seat -> survey.answers(seat.getClusterId())),
            survey.knowledge());
    for (Seat seat : Seats.joined(next)) {
      Release own = of(seat, survey.knowledge());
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
    for (ClusterCard card : survey.knowledge().cards().all()) {
      String why = survey.knowledge().cards().whyRefused(card.getId());
      if (why != null
          && survey.isHeard(card.getId())
          && (needed.contains(card.getId()) || named.contains(card.getName()))) {
        throw new Refusal(ErrorCode.CHANGE_PENDING, why);
      }
    }
  }

  /** The joined clusters, and the retired ones that still have records to hand over. */
  private Stream<Seat> involved() {
    Configuration configuration = knowledge.held().get();
    var ids = new TreeSet<Integer>();
    Seats.joined(configuration).forEach(seat -> ids.add(seat.getId()));
    for (ListChain chain : configuration.getChainsList()) {
      for (KeeperList list : Chains.superseded(chain)) {
        if (!ids.containsAll(list.getMembersList()) && !knowledge.facts().finished(chain, list)) {
          ids.addAll(list.getMembersList());
        }
      }
    }
    return ids.stream()
        .map(id -> Seats.byId(configuration, id))
        .filter(seat -> seat.getAbandonedVersion() == 0);
  }

  static Release leastOf(Stream<Seat> seats, Knowledge knowledge) {
    return seats
        .map(seat -> of(seat, knowledge))
        .min(Comparator.naturalOrder())
        .orElse(Release.V0_2);
  }

  private static Release of(Seat seat, Knowledge knowledge) {
    return knowledge.cards().release(seat.getClusterId());
  }
}
