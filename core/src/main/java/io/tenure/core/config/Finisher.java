package io.tenure.core.config;

import io.tenure.core.Settings;
import io.tenure.core.gossip.Lineage;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.VoteCommand;
import io.tenure.core.wire.VoteState;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sees through what an injecting host left half done. A cluster that has voted grants no standing,
 * so a vote without an outcome would in time stop the whole group.
 */
final class Finisher {
  private static final Logger LOG = LoggerFactory.getLogger(Finisher.class);

  private final Parts parts;
  private final VersionAcceptor acceptor;
  private final VersionProposer proposer;
  private Configuration heard = Configuration.getDefaultInstance();
  private boolean finishing;
  private boolean lapsing;

  Finisher(Parts parts, VersionAcceptor acceptor, VersionProposer proposer) {
    this.parts = parts;
    this.acceptor = acceptor;
    this.proposer = proposer;
    acceptor.onChange(this::review);
    parts.controller().onLeadership(this::review);
  }

  /** Another cluster refused standing because it has voted for this. */
  void heardOf(Configuration accepted) {
    heard = accepted;
    review();
  }

  private void review() {
    if (!parts.controller().leading()) {
      return;
    }
    Configuration open = undecided();
    if (open != null && !finishing) {
      finishing = true;
      long wait = parts.renewalNanos() + parts.ports().random().nextLong(parts.renewalNanos());
      parts.scheduler().after(wait, () -> finish(open.getVersion()));
    }
    Configuration consented = acceptor.configuration();
    if (consented.getVersion() == 0 && consented.getGroup() != 0 && !lapsing) {
      lapsing = true;
      long wait = Settings.outwaitNanos(parts.settings().standing());
      parts.scheduler().after(wait, () -> lapse(consented.getGroup()));
    }
  }

  private @Nullable Configuration undecided() {
    VoteState state = acceptor.state();
    if (state.hasVote()) {
      return state.getVote().getValue();
    }
    return Lineage.previous(heard) == state.getConfiguration().getVersion() ? heard : null;
  }

  private void finish(long version) {
    Configuration open = undecided();
    Runnable again =
        () -> {
          finishing = false;
          review();
        };
    if (open == null || open.getVersion() != version || !parts.controller().leading()) {
      again.run();
      return;
    }
    LOG.info("finishing the vote on configuration {}, whose outcome has not arrived", version);
    parts.count("configuration_vote_finished");
    proposer.finish(acceptor.configuration(), open).then(proposer::secure).always(again);
  }

  /** A founding that came to nothing must not bar the cluster from every other. */
  private void lapse(long group) {
    // A consent that was given again counts from then, or it might lapse under its founding.
    long left = Settings.outwaitNanos(parts.settings().standing()) - acceptor.sinceConsentNanos();
    if (left > 0) {
      parts.scheduler().after(left, () -> lapse(group));
      return;
    }
    lapsing = false;
    if (parts.controller().leading() && acceptor.configuration().getVersion() == 0) {
      parts.count("founding_consent_lapsed");
      acceptor.commit(VoteCommand.newBuilder().setWithdraw(group)).always(this::review);
    }
  }
}
