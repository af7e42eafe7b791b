package io.tenure.core.config;

import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.config.change.Seats;
import io.tenure.core.gossip.SeedPoll;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.NamedGroup;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.BlankClusters;
import io.tenure.core.wire.ClusterCard;
import io.tenure.core.wire.Configuration;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which group a cluster with no configuration comes to be in. The choice is for good, and any
 * stranger may offer a configuration, so it takes an operator's naming of this very cluster or of
 * its group, or, with TLS or on loopback, the word of most of its seeds.
 */
final class Belonging {
  private static final Logger LOG = LoggerFactory.getLogger(Belonging.class);

  /** The first few are usual, while a new group's configuration is on its way to the seeds. */
  private static final int DOUBTS_UNTIL_WARNING = 5;

  private final Parts parts;
  private final VersionAcceptor acceptor;
  private final SeedPoll seeds;
  private boolean polling;
  private long doubts;

  Belonging(Parts parts, VersionAcceptor acceptor, SeedPoll seeds) {
    this.parts = parts;
    this.acceptor = acceptor;
    this.seeds = seeds;
    parts.gossip().onFirstSight(this::offered);
  }

  /** Refused if this cluster or one of its seeds may be in a group already. */
  Async<BlankClusters> requireNoGroup() {
    if (parts.controller().shardCount() == 0) {
      return Async.refused(
          new Refusal(ErrorCode.UNAVAILABLE, "a host has yet to hear from its controller", 1_000));
    }
    NamedGroup named = parts.messenger().namedGroup();
    if (named.isGiven()) {
      return Async.refused(
          alreadyFounded(
              "the hosts of %s name %s, and so".formatted(parts.ports().self().cluster(), named)));
    }
    return seeds
        .take()
        .map(
            poll -> {
              if (Math.max(parts.held().version(), acceptor.configuration().getVersion()) > 0) {
                throw alreadyFounded("the hosts of " + parts.ports().self().cluster());
              }
              if (!poll.groups().isEmpty()) {
                throw alreadyFounded("the --join addresses " + poll.groups().keySet());
              }
              List<String> heardOf =
                  parts.knowledge().cards().all().stream()
                      .filter(card -> card.getGroup() != 0)
                      .map(ClusterCard::getName)
                      .toList();
              if (!heardOf.isEmpty()) {
                throw alreadyFounded("the clusters " + heardOf);
              }
              if (!poll.unheard().isEmpty()) {
                parts.count("founding_refused");
                throw new Refusal(
                    ErrorCode.UNAVAILABLE,
                    ("%s do not answer, and may be in a group already; start them, or take them"
                            + " out of this cluster's --join")
                        .formatted(poll.unheard()),
                    1_000);
              }
              if (!poll.silentHosts().isEmpty()) {
                throw new Refusal(
                    ErrorCode.UNAVAILABLE,
                    ("the hosts %s do not answer, and their --join may lead to a group; start them,"
                            + " or declare them lost with 'tenure cluster recover'")
                        .formatted(poll.silentHosts()),
                    1_000);
              }
              return BlankClusters.newBuilder().addAllIds(poll.blank()).build();
            });
  }

  /** A blank host that has met a group may never follow it, so "try again" is not enough to say. */
  void requireNoneAhead(ChangeRequest request, GroupSurvey survey) {
    if (survey.replies().values().stream().allMatch(reply -> reply.getVersion() == 0)) {
      return;
    }
    boolean founding =
        (request.change() instanceof ConfigChange.Found
                || request.change() instanceof ConfigChange.Inject)
            && Objects.requireNonNullElse(request.after(), 0L) == 0;
    throw founding
        ? alreadyFounded("some clusters that answer")
        : new Refusal(
            ErrorCode.UNAVAILABLE,
            "this host has no configuration yet; try again, or ask at a host of a joined cluster",
            1_000);
  }

  Refusal alreadyFounded(String witnesses) {
    parts.count("founding_refused");
    return new Refusal(
        ErrorCode.CONFLICT,
        ("%s are in a group already; run 'tenure config add' at one of its hosts. For a group of"
                + " its own, form this cluster afresh, with no --group, and no --join between the two")
            .formatted(witnesses));
  }

  /** Each interval's gossip offers it again, so nothing here needs a timer. */
  private void offered(Configuration offer) {
    Configuration own = acceptor.configuration();
    boolean consented = own.getGroup() == offer.getGroup();
    if (consented && own.getVersion() > 0) {
      parts.held().adopt(offer);
    } else if (own.getGroup() != 0 && !consented) {
      parts.count("foreign_group_ignored");
    } else if (Seats.everJoined(offer, parts.clusterId())
        || parts.messenger().namedGroup().is(offer.getGroup())) {
      acceptor.learn(offer);
    } else if (parts.controller().leading()
        && !polling
        && !parts.messenger().namedGroup().isMissing()) {
      polling = true;
      seeds.take().whenDone(poll -> decide(offer, poll), never -> polling = false);
    }
  }

  private void decide(Configuration offer, SeedPoll.Result poll) {
    polling = false;
    if (poll.favours(offer.getGroup())) {
      acceptor.learn(offer);
      return;
    }
    parts.count("foreign_group_ignored");
    if (++doubts == DOUBTS_UNTIL_WARNING) {
      LOG.warn(
          "{} does not follow a group that it has heard of, as not most of its --join addresses"
              + " are in it; correct those, or run `tenure config add` at a host of its own group",
          parts.ports().self().cluster());
    }
  }
}
