package io.tenure.core.config;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.config.change.Seats;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Delays;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.BlankClusters;
import io.tenure.core.wire.ClusterCard;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.FoundingInquiry;
import io.tenure.core.wire.VoteAnswer;
import io.tenure.core.wire.VoteCommand;
import io.tenure.protocol.wire.ErrorCode;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Clears the way for a first configuration. Two groups never merge, and each would grant the same
 * names. So every cluster that the founding leads to, through its list and from seed to seed,
 * consents to it alone, and after that finds no seed of its own silent or in a group.
 */
final class Founding {
  /** An inquiry may itself wait for hosts and seeds that are silent. */
  private static final long INQUIRY_NANOS = SECONDS.toNanos(4);

  private static final long RIVAL_NANOS = MILLISECONDS.toNanos(500);
  private static final int WAITS_FOR_A_RIVAL = 6;

  private final Parts parts;
  private final Belonging belonging;

  Founding(Parts parts, Belonging belonging) {
    this.parts = parts;
    this.belonging = belonging;
    parts
        .messenger()
        .serve(
            FoundingInquiry.class,
            Messenger.Scope.GROUP,
            (from, inquiry) -> {
              parts.calls().requireAddressedHere(inquiry.getTo());
              return belonging.requireNoGroup();
            });
  }

  /** The clusters that the founding leads to. It binds none, and is refused if it has no chance. */
  Async<Set<Long>> reach(Configuration first) {
    var named = new TreeSet<>(Set.of(parts.clusterId()));
    named.addAll(Seats.clusters(first.getSeatsList()));
    return explore(named, new TreeSet<>());
  }

  /**
   * Takes their consents in one order, so that of two foundings that meet, one gets them all.
   *
   * @param blank version 0 of the group to be
   */
  Async<Done> bind(Configuration blank, Set<Long> clusters) {
    Async<Done> consents = Async.DONE;
    for (long cluster : clusters.stream().sorted(Comparator.comparing(this::name)).toList()) {
      consents = consents.then(_ -> consent(cluster, blank, WAITS_FOR_A_RIVAL));
    }
    return consents;
  }

  /**
   * Completes if the vote may be asked for. This must come after the ballot's promise, by whose age
   * the cluster that decides can tell that no consent has lapsed, however long this host stalls.
   */
  Async<Done> confirm(Configuration blank, Set<Long> clusters) {
    return bind(blank, clusters)
        .then(_ -> explore(clusters, new TreeSet<>()))
        .require(clusters::containsAll, () -> tryAgain("a cluster has turned up meanwhile"))
        .map(_ -> Done.DONE);
  }

  /** Inquires at these clusters, and at all that their seeds lead to. Gives every one asked. */
  private Async<Set<Long>> explore(Collection<Long> clusters, Set<Long> asked) {
    List<Long> fresh = clusters.stream().filter(asked::add).toList();
    if (fresh.isEmpty()) {
      return Async.of(asked);
    }
    return Async.each(fresh, this::inquire)
        .then(
            all -> explore(all.stream().flatMap(one -> one.getIdsList().stream()).toList(), asked));
  }

  private Async<BlankClusters> inquire(long cluster) {
    if (cluster == parts.clusterId()) {
      return belonging.requireNoGroup();
    }
    var inquiry = FoundingInquiry.newBuilder().setTo(cluster).build();
    return parts
        .calls()
        .call(cluster, inquiry, BlankClusters.class, INQUIRY_NANOS)
        .recover(
            why -> {
              String at = "cluster %s, which this founding leads to, ".formatted(name(cluster));
              throw switch (why.code()) {
                case CONFLICT, UNAVAILABLE ->
                    new Refusal(why.code(), at + "says: " + why.reason(), 1_000);
                default -> tryAgain(at + "must answer: " + why.reason());
              };
            });
  }

  private Async<Done> consent(long cluster, Configuration blank, int waits) {
    return parts
        .vote(cluster, VoteCommand.newBuilder().setLearn(blank))
        .handle(
            answer -> {
              if (answer.getVersion() > 0) {
                throw belonging.alreadyFounded("the hosts of " + name(cluster));
              }
              if (answer.getOutcome() == VoteAnswer.Outcome.AGREED) {
                return Async.DONE;
              }
              if (waits == 0) {
                // If the rival has won by now, the cluster has heard of it.
                Refusal bound = tryAgain(name(cluster) + " " + Round.BOUND_ELSEWHERE);
                return inquire(cluster).then(_ -> Async.refused(bound));
              }
              return Delays.after(parts.scheduler(), RIVAL_NANOS)
                  .then(_ -> consent(cluster, blank, waits - 1));
            },
            silence ->
                Async.refused(tryAgain(name(cluster) + " did not answer: " + silence.reason())));
  }

  private String name(long cluster) {
    ClusterCard card = parts.knowledge().cards().get(cluster);
    return card == null ? "%016x".formatted(cluster) : card.getName();
  }

  private static Refusal tryAgain(String why) {
    return new Refusal(ErrorCode.UNAVAILABLE, "nothing was changed: " + why, 1_000);
  }
}
