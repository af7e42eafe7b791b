package io.tenure.core.config;

import io.tenure.core.config.change.Seats;
import io.tenure.core.config.change.Surroundings;
import io.tenure.core.gossip.Cards;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterCard;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.SurveyReply;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The group as one host found it just now. Immutable, so that another thread may plan by it.
 *
 * @param replies by cluster id; a dark cluster has none
 * @param caughtUp false while the host's version may be that of a disk that was rolled back
 */
record GroupSurvey(
    GroupView.Held held,
    Cards cards,
    long atNanos,
    Map<Long, SurveyReply> replies,
    boolean caughtUp)
    implements Surroundings {
  Configuration configuration() {
    return held.configuration();
  }

  @Override
  public long identify(String cluster) {
    List<Long> known =
        cards.all().stream()
            .filter(card -> card.getName().equals(cluster))
            .map(ClusterCard::getId)
            .toList();
    List<Long> live = known.stream().filter(this::answers).toList();
    if (known.isEmpty()) {
      // A group that is starting up finds its clusters in a moment; in an old one it is a slip.
      throw new Refusal(
          configuration().getVersion() == 0 ? ErrorCode.UNAVAILABLE : ErrorCode.INVALID,
          ("no cluster named %s is known here, only %s; run 'tenure cluster init' in it, and give"
                  + " one of its hosts a --join address in this group")
              .formatted(cluster, knownNames()));
    }
    if (live.isEmpty()) {
      throw new Refusal(
          ErrorCode.UNAVAILABLE, cluster + " does not answer, and must consent to join", 1_000);
    }
    if (live.size() > 1) {
      throw new Refusal(
          ErrorCode.CONFLICT,
          "%d clusters answer to the name %s; switch off all but one"
              .formatted(live.size(), cluster));
    }
    if (!serves(live.getFirst())) {
      throw new Refusal(
          ErrorCode.UNAVAILABLE,
          "%s cannot join yet. It %s".formatted(cluster, whyIdle(live.getFirst())),
          1_000);
    }
    return live.getFirst();
  }

  boolean answers(long cluster) {
    return replies.containsKey(cluster);
  }

  @Override
  public boolean serves(long cluster) {
    SurveyReply reply = replies.get(cluster);
    return reply != null && !reply.getColdStart();
  }

  /** Why a cluster does not serve, as what follows its name. */
  String whyIdle(long cluster) {
    SurveyReply reply = replies.get(cluster);
    if (reply == null) {
      return "does not answer";
    }
    return reply.getDoubt().isEmpty()
        ? "has restarted, and asks other clusters about its disks"
        : "waits, as " + reply.getDoubt();
  }

  /** Whether a leader is too new to say if its cluster will wait. */
  boolean isUndecided() {
    return replies.values().stream()
        .anyMatch(reply -> reply.getColdStart() && reply.getDoubt().isEmpty());
  }

  @Override
  public boolean isHeard(long cluster) {
    return answers(cluster)
        || replies.values().stream().anyMatch(reply -> reply.getHeardList().contains(cluster));
  }

  @Override
  public boolean saves(long cluster, int table) {
    SurveyReply reply = replies.get(cluster);
    return reply != null
        && serves(cluster)
        && reply.getEvidence().getSavingTablesList().contains(table);
  }

  /**
   * Whether half of the joined clusters have it on disk that nothing needs this cluster. Were that
   * forgotten in a power cut, its lists would wait for it to sweep again.
   */
  boolean isReleasedForGood(long cluster) {
    List<Seat> joined = Seats.joined(configuration());
    long sure =
        joined.stream()
            .filter(seat -> hasReleased(replies.get(seat.getClusterId()), cluster))
            .count();
    return 2 * sure >= joined.size();
  }

  private boolean hasReleased(@Nullable SurveyReply reply, long cluster) {
    return reply != null
        && reply.getVersion() == configuration().getVersion()
        && !reply.getEvidence().getNeededList().contains(cluster);
  }

  @Override
  public int hosts(long cluster) {
    return replies.getOrDefault(cluster, SurveyReply.getDefaultInstance()).getHosts();
  }

  @Override
  public long roundTripMicros(long one, long other) {
    return cards.roundTripMicros(one, other);
  }

  @Override
  public boolean isUpgraded() {
    return cards.leastRelease(Seats.clusters(Seats.joined(configuration()))).atLeast(Release.V0_3);
  }

  @Override
  public Release release(long cluster) {
    return cards.release(cluster);
  }

  @Override
  public boolean mayHaveForgottenVersions() {
    List<Seat> joined = Seats.joined(configuration());
    long remember =
        joined.stream()
            .map(seat -> replies.get(seat.getClusterId()))
            .filter(reply -> reply != null && !reply.getMayHaveForgotten())
            .count();
    // Any half has a member of every majority.
    return 2 * remember < joined.size();
  }

  @Override
  public boolean finished(ListChain chain, KeeperList list) {
    return held.facts().finished(chain, list);
  }

  @Override
  public boolean needsHolder(ListChain chain, KeeperList list) {
    return held.facts().needsHolder(chain, list);
  }

  @Override
  public long heldForNanos(long version) {
    return held.forNanos(version, atNanos);
  }

  /** Who may still be active with a version before this host's: hosts, or else whole clusters. */
  List<String> lagging() {
    Configuration configuration = configuration();
    var lagging = new ArrayList<String>();
    for (Seat seat : Seats.joinedIn(configuration, configuration.getVersion() - 1)) {
      String cluster = seat.getCluster();
      SurveyReply reply = replies.get(seat.getClusterId());
      if (reply == null) {
        lagging.add(cluster + " (does not answer)");
      } else if (reply.getVersion() < configuration.getVersion()) {
        lagging.add("%s (at version %d)".formatted(cluster, reply.getVersion()));
      } else {
        reply.getLaggingList().forEach(host -> lagging.add(cluster + "/" + host));
        if (reply.getNewLeader()) {
          lagging.add(cluster + " (its new leader outwaits the last one's leases)");
        }
      }
    }
    return lagging;
  }

  private List<String> knownNames() {
    return cards.all().stream().map(ClusterCard::getName).distinct().sorted().toList();
  }
}
