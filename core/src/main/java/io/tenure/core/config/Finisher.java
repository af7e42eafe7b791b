package io.tenure.core.config;

import io.tenure.core.Settings;
import io.tenure.core.gossip.Lineage;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.ConfigVote;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.VoteAnswer;
import io.tenure.core.wire.VoteCommand;
import io.tenure.core.wire.VoteState;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sees through what an injecting host left half done. A cluster that has voted grants no standing,
 * so a vote without an outcome would in time stop the whole group.
 */
final class Finisher {
  private static final Logger LOG = LoggerFactory.getLogger(Finisher.class);
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Parts parts;
  private final VersionAcceptor acceptor;
  private final VersionProposer proposer;
  private Configuration heard = Configuration.getDefaultInstance();
  private boolean finishing;
  private boolean lapsing;

  /** The founding that this cluster consented to has succeeded, so that binds it for good. */
  private boolean founded;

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
    if (isConsent(acceptor.configuration()) && !lapsing && !founded) {
      lapsing = true;
      parts.scheduler().after(Math.max(consentLeftNanos(), RETRY_NANOS), this::lapse);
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
    // A voter that is still there says so again. One that is gone must not have its vote revived.
    heard = Configuration.getDefaultInstance();
    proposer.finish(acceptor.configuration(), open).then(proposer::secure).always(again);
  }

  /** A founding that came to nothing must not bar the cluster from every other. */
  private void lapse() {
    Configuration blank = acceptor.configuration();
    Async<Boolean> over = isDue(blank) ? isCalledOff(blank) : Async.of(false);
    over.then(
            calledOff -> {
              if (!calledOff || !isDue(blank)) {
                return Async.DONE;
              }
              parts.count("founding_consent_lapsed");
              var withdrawal = VoteCommand.newBuilder().setWithdraw(blank.getGroup());
              return acceptor.commit(withdrawal).map(_ -> Done.DONE);
            })
        .always(
            () -> {
              lapsing = false;
              review();
            });
  }

  private boolean isDue(Configuration blank) {
    return parts.controller().leading()
        && isConsent(blank)
        && blank.equals(acceptor.configuration())
        && consentLeftNanos() <= 0;
  }

  private static boolean isConsent(Configuration configuration) {
    return configuration.getVersion() == 0 && configuration.getGroup() != 0;
  }

  /** A consent that was given again counts from then, or it might lapse under its founding. */
  private long consentLeftNanos() {
    return Settings.outwaitNanos(parts.settings().standing()) - acceptor.sinceConsentNanos();
  }

  /**
   * The cluster whose id the group has decides, and may have voted unheard. If so it never leaves
   * the group. A vote for version 0 asks that of any release, and can change nothing.
   */
  private Async<Boolean> isCalledOff(Configuration blank) {
    long decider = blank.getGroup();
    if (decider == parts.clusterId()) {
      return Async.of(true);
    }
    var probe = VoteCommand.newBuilder().setAccept(ConfigVote.newBuilder().setValue(blank));
    return parts
        .vote(decider, probe)
        .map(
            answer -> {
              boolean left = answer.getOutcome() == VoteAnswer.Outcome.OTHER_GROUP;
              founded = !left && answer.getVersion() > 0;
              return left;
            });
  }
}
