package io.tenure.core.config;

import io.tenure.core.config.change.Seats;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterCard;
import io.tenure.core.wire.ClusterIds;
import io.tenure.core.wire.ConfigBallot;
import io.tenure.core.wire.ConfigVote;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.SurveyReply;
import io.tenure.core.wire.VoteAnswer;
import io.tenure.core.wire.VoteCommand;
import io.tenure.protocol.wire.ErrorCode;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a recovered controller's abstention. Sitting out the next version would stop a group of one
 * or two clusters for good, so it runs phase 1 among enough of the others to meet every majority.
 * That shows any vote of its own that mattered, and ends the ballots in which one could still.
 * Where too few others remember their votes, it asks every cluster that may have heard an outcome.
 */
final class Relearning {
  private static final Logger LOG = LoggerFactory.getLogger(Relearning.class);

  /** Far more rounds than a proposer can be ahead of what the other clusters have seen. */
  private static final long SKIPPED_ROUNDS = 1_000_000;

  private final Parts parts;
  private final VersionAcceptor acceptor;
  private final OtherEras otherEras;
  private final OrphanedVotes orphans;
  private List<String> hearOtherEra = List.of();
  private boolean running;
  private final Set<String> silent = new TreeSet<>();

  Relearning(Parts parts, VersionAcceptor acceptor, OtherEras otherEras, OrphanedVotes orphans) {
    this.orphans = orphans;
    this.otherEras = otherEras;
    this.parts = parts;
    this.acceptor = acceptor;
    acceptor.onChange(this::review);
    parts.controller().onLeadership(this::review);
  }

  void review() {
    Configuration base = acceptor.configuration();
    if (running
        || !acceptor.abstains()
        || !parts.controller().leading()
        || parts.held().version() > base.getVersion()) {
      return;
    }
    running = true;
    LOG.info("abstaining on configuration {} until others are asked", base.getVersion() + 1);
    requireNoOtherEra(base)
        .then(alone -> poll(base, ConfigBallot.getDefaultInstance()))
        .then(answers -> fence(base, answers))
        .always(() -> running = false);
  }

  /** On the leader: why it still abstains, if an operator can end that; otherwise null. */
  @Nullable String obstacle() {
    if (!acceptor.abstains()) {
      return null;
    }
    if (!hearOtherEra.isEmpty()) {
      return ("%s have lately heard from its controller of before the rebuild; if that lasts, hosts"
              + " that were declared lost are only cut off, and must be switched off")
          .formatted(hearOtherEra);
    }
    List<String> awaited =
        silent.isEmpty() ? orphans.awaited(acceptor.configuration()) : List.copyOf(silent);
    return awaited.isEmpty()
        ? null
        : ("too few clusters remember the last vote, and %s may have heard its outcome but do not"
                + " answer; start them, or if they are off for good, run `tenure cluster recover"
                + " --ignore-silent`")
            .formatted(awaited);
  }

  /**
   * An operator's word that the clusters and hosts which are silent now are off for good. Names
   * them.
   */
  Async<List<String>> ignoreSilent() {
    if (!acceptor.abstains()) {
      throw new Refusal(
          ErrorCode.INVALID, "this cluster has no rebuild that waits for other clusters' answers");
    }
    Configuration base = acceptor.configuration();
    var off = new TreeMap<Long, String>();
    parts.witnesses(base).forEach(seat -> off.put(seat.getClusterId(), seat.getCluster()));
    bystanders(base).forEach(card -> off.put(card.getId(), card.getName()));
    return Async.each(
            List.copyOf(off.keySet()),
            id -> parts.survey(id).map(_ -> off.keySet().remove(id)).orElse(false))
        .then(_ -> orphans.silentHosts(base, allBut(base, off.keySet())))
        .then(
            hosts -> {
              hosts.forEach(host -> off.put(OrphanedVotes.idOf(host), host));
              return ignore(base, off);
            });
  }

  /** This cluster, and every other that may have heard of a version after the base. */
  private List<Long> allBut(Configuration base, Collection<Long> off) {
    return Stream.of(
            Stream.of(parts.clusterId()),
            parts.witnesses(base).stream().map(Seat::getClusterId),
            bystanders(base).stream().map(ClusterCard::getId))
        .flatMap(ids -> ids.filter(id -> !off.contains(id)))
        .toList();
  }

  private Async<List<String>> ignore(Configuration base, Map<Long, String> off) {
    List<String> names = off.values().stream().sorted().toList();
    if (off.isEmpty()) {
      throw new Refusal(ErrorCode.INVALID, "every cluster answers, so none was passed over");
    }
    List<Seat> joined = Seats.joined(base);
    if (joined.stream().filter(seat -> off.containsKey(seat.getClusterId())).count() * 2
        >= joined.size()) {
      throw new Refusal(
          ErrorCode.CONFLICT,
          ("without %s no majority of the joined clusters is left to record the rebuild. Start or"
                  + " recover them; if nothing is left of them, found a new group and restore a backup")
              .formatted(names));
    }
    var word = ClusterIds.newBuilder().addAllIds(off.keySet());
    return acceptor.commit(VoteCommand.newBuilder().setIgnore(word)).map(_ -> names);
  }

  /** Two controllers of one cluster would both vote, and both grant. */
  private Async<Done> requireNoOtherEra(Configuration base) {
    return otherEras
        .stillHeardBy(base)
        .map(
            clusters -> {
              hearOtherEra = clusters;
              if (!clusters.isEmpty()) {
                throw new Refusal(ErrorCode.UNAVAILABLE, "its earlier controller may still run");
              }
              return Done.DONE;
            });
  }

  private Async<VoteAnswer> fence(Configuration base, List<VoteAnswer> seen) {
    long highest =
        seen.stream()
            .mapToLong(each -> each.getPromised().getRound())
            .reduce(acceptor.state().getPromised().getRound(), Math::max);
    var ballot =
        ConfigBallot.newBuilder()
            .setRound(highest + SKIPPED_ROUNDS)
            .setAttempt(parts.ports().random().nextLong())
            .build();
    return poll(base, ballot)
        .then(
            answers -> {
              var found = VoteCommand.Relearn.newBuilder().setVersion(base.getVersion() + 1);
              found.setPromised(
                  answers.stream()
                      .map(VoteAnswer::getPromised)
                      .reduce(ballot, (a, b) -> VoteMachine.BALLOTS.compare(a, b) < 0 ? b : a));
              Round.latestVote(answers).ifPresent(found::setVote);
              return replaceOrphan(base, ballot, found);
            })
        .then(
            found -> {
              parts.count("configuration_vote_relearned");
              return acceptor.commit(VoteCommand.newBuilder().setRelearn(found));
            });
  }

  /** The replacement is a vote in the fence's own ballot, and so outranks the orphan. */
  private Async<VoteCommand.Relearn.Builder> replaceOrphan(
      Configuration base, ConfigBallot ballot, VoteCommand.Relearn.Builder found) {
    ConfigVote own = acceptor.state().getVote();
    boolean ownIsLater =
        VoteMachine.BALLOTS.compare(own.getBallot(), found.getVote().getBallot()) > 0;
    Configuration voted = (ownIsLater ? own : found.getVote()).getValue();
    if (voted.getVersion() == 0) {
      return Async.of(found);
    }
    return orphans
        .settle(base, voted, allBut(base, acceptor.state().getIgnoredList()))
        .map(
            value ->
                value.equals(voted)
                    ? found
                    : found.setVote(ConfigVote.newBuilder().setBallot(ballot).setValue(value)));
  }

  /**
   * Enough clusters that have forgotten nothing; failing that, every one that there is, but for
   * those that are silent and said to be off for good.
   */
  private Async<List<VoteAnswer>> poll(Configuration base, ConfigBallot ballot) {
    List<Async<Optional<VoteAnswer>>> answers =
        parts.witnesses(base).stream().map(seat -> prepare(seat, base, ballot)).toList();
    int joined = Seats.joined(base).size();
    int needed = joined - joined / 2;
    Async<List<VoteAnswer>> enough =
        needed > answers.size()
            ? Async.refused(new Refusal(ErrorCode.UNAVAILABLE, "it is the only joined cluster"))
            : Async.first(
                needed, answers.stream().map(each -> each.map(Relearning::sure)).toList());
    return enough.recover(
        tooFew -> {
          Async<?> nothingLater =
              Async.each(bystanders(base), card -> requireNothingLater(card, base.getVersion()));
          return Async.all(answers)
              .then(all -> nothingLater.map(_ -> all.stream().flatMap(Optional::stream).toList()));
        });
  }

  /** Spare and retired clusters have no vote, but they hear of each version, and may be in it. */
  private List<ClusterCard> bystanders(Configuration base) {
    return parts.knowledge().cards().all().stream()
        .filter(card -> isBystander(base, card.getId()))
        .toList();
  }

  private boolean isBystander(Configuration base, long cluster) {
    return cluster != parts.clusterId()
        && Seats.of(base, cluster) == null
        && base.getSeatsList().stream()
            .noneMatch(seat -> seat.getClusterId() == cluster && seat.getAbandonedVersion() != 0);
  }

  private Async<Done> requireNothingLater(ClusterCard card, long version) {
    return unlessIgnored(card.getId(), card.getName(), parts.survey(card.getId()))
        .map(
            reply -> {
              long theirs = reply.map(SurveyReply::getVersion).orElse(version);
              if (theirs > version) {
                acceptor.catchUp(theirs);
                throw new Refusal(ErrorCode.UNAVAILABLE, card.getName() + " has a later version");
              }
              return Done.DONE;
            });
  }

  /** Empty for a silence that an operator has vouched for. */
  private <R> Async<Optional<R>> unlessIgnored(long cluster, String name, Async<R> call) {
    return call.handle(
        reply -> {
          silent.remove(name);
          return Async.of(Optional.of(reply));
        },
        silence -> {
          if (acceptor.state().getIgnoredList().contains(cluster)) {
            silent.remove(name);
            return Async.of(Optional.empty());
          }
          silent.add(name);
          return Async.refused(silence);
        });
  }

  private Async<Optional<VoteAnswer>> prepare(Seat seat, Configuration base, ConfigBallot ballot) {
    var prepare = VoteCommand.Prepare.newBuilder().setBase(base).setBallot(ballot);
    var call = parts.vote(seat.getClusterId(), VoteCommand.newBuilder().setPrepare(prepare));
    return unlessIgnored(seat.getClusterId(), seat.getCluster(), call)
        .map(
            answer -> {
              long version = answer.map(VoteAnswer::getVersion).orElse(base.getVersion());
              if (version != base.getVersion()) {
                acceptor.catchUp(version);
                throw Round.objection(seat, "is at version " + version);
              }
              return answer;
            });
  }

  private static VoteAnswer sure(Optional<VoteAnswer> answer) {
    return answer
        .filter(given -> given.getOutcome() != VoteAnswer.Outcome.ABSTAINS)
        .orElseThrow(() -> new Refusal(ErrorCode.UNAVAILABLE, "it is off, or was recovered too"));
  }
}
