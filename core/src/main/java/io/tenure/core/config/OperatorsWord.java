package io.tenure.core.config;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Delays;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterCard;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.DisksAreCurrent;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What an operator is asked, and may say, while a {@link ColdStart} waits. The word is kept in
 * memory only: on a disk, it could be put back too.
 */
public final class OperatorsWord {
  private static final Logger LOG = LoggerFactory.getLogger(OperatorsWord.class);

  private final Parts parts;
  private final HostLease lease;
  private final Rollbacks rollbacks;
  private final ColdStart coldStart;

  OperatorsWord(Parts parts, HostLease lease, Rollbacks rollbacks, ColdStart coldStart) {
    this.parts = parts;
    this.lease = lease;
    this.rollbacks = rollbacks;
    this.coldStart = coldStart;
    parts
        .calls()
        .serveAtLeader(
            DisksAreCurrent.class, DisksAreCurrent.class, DisksAreCurrent::getTo, this::accept);
  }

  /** Whether this host knows that its cluster waits. */
  public boolean isAwaited() {
    return lease.disks().clusterWaits() || (parts.controller().leading() && !coldStart.isOpen());
  }

  /** On the leader: whether this cluster has heard enough of that one to be its witness. */
  public boolean isWitnessOf(String cluster, long era) {
    return coldStart.isOpen() && rollbacks.follows(cluster, era);
  }

  /** What is known, and what an operator must decide; null unless the cluster waits. */
  public @Nullable String question() {
    if (!lease.disks().clusterWaits()) {
      return null;
    }
    Configuration held = parts.held().get();
    return """
        Cluster %1$s serves nothing, as %2$s.

        Configuration on its disks: version %3$d, of %4$s
        Last work on its disks:     %5$s

        Did the hosts of %1$s start on the very disks that they last ran on?
          Yes, as after a power cut, a reboot or a move, and no other copy of them will run:
            repeat this with --current. If the whole group lost power, add --all-clusters.
          No, snapshots or earlier copies were put back: repeat this with --put-back.
        A wrong --current serves older states, and can give an object two owners.
        """
        .formatted(
            parts.ports().self().cluster(),
            lease.disks().doubt(),
            held.getVersion(),
            time(held.getVersion() == 0 ? 0 : held.getHistoryList().getLast().getTimestampMs()),
            time(rollbacks.lastMilestoneMs()));
  }

  /** Says that no disk of this cluster was put back. Completes once this host has heard so. */
  public Async<Done> declareCurrent() {
    return tell(parts.clusterId())
        .then(taken -> taken ? awaitService() : Async.refused(needless(parts.ports().self())));
  }

  /** The same of every cluster that waits and answers. Names those. */
  public Async<List<String>> declareAllCurrent() {
    return Async.each(parts.knowledge().cards().all(), this::tellIfItAnswers)
        .map(all -> all.stream().flatMap(List::stream).sorted().toList())
        .then(
            told ->
                told.isEmpty()
                    ? Async.refused(needless("any cluster that answers"))
                    : awaitService().map(_ -> told));
  }

  /**
   * For {@code --put-back}: refused unless the group's latest era is known, so that none is begun
   * twice. Clusters that were not put back know it.
   */
  public Async<Done> requireEraKnown() {
    Witnesses witnesses = Witnesses.of(parts);
    var vouching = new HashSet<Long>();
    Runnable ask = () -> witnesses.ask(rollbacks, vouching, false);
    ask.run();
    // None vouches just after this cluster's last report.
    parts.scheduler().after(2 * parts.renewalNanos(), ask);
    return Delays.until(
            parts.scheduler(),
            witnesses.names().isEmpty() ? 0 : 3 * parts.renewalNanos(),
            () -> witnesses.suffice(vouching))
        .map(
            known -> {
              if (!known) {
                throw new Refusal(
                    ErrorCode.CONFLICT,
                    ("nothing was changed. These disks are in era %d, and too few other clusters can"
                            + " tell whether the group has begun later ones since. Repeat this with"
                            + " --archive, or with --above-era N, where N is at least the highest"
                            + " era that the group has ever been in")
                        .formatted(parts.held().get().getEra()));
              }
              return Done.DONE;
            });
  }

  private Async<List<String>> tellIfItAnswers(ClusterCard card) {
    return tell(card.getId())
        .orElse(false)
        .map(taken -> taken ? List.of(card.getName()) : List.of());
  }

  private Async<Boolean> tell(long cluster) {
    var word = DisksAreCurrent.newBuilder().setTo(cluster).build();
    return parts
        .calls()
        .call(cluster, word, DisksAreCurrent.class)
        .map(reply -> !reply.getNeedless());
  }

  /** Standing takes other clusters too, so its absence is no failure. */
  private Async<Done> awaitService() {
    long patience = parts.renewalNanos() + parts.settings().hostLease().toNanos();
    return Delays.until(parts.scheduler(), patience, lease::vouchesForDisks)
        .require(
            confirmed -> confirmed,
            () ->
                new Refusal(
                    ErrorCode.UNKNOWN,
                    "the leader had your word, but this host still waits; see `tenure status`"))
        .then(_ -> Delays.until(parts.scheduler(), parts.renewalNanos(), lease::active))
        .map(_ -> Done.DONE);
  }

  private static Refusal needless(Object where) {
    return new Refusal(
        ErrorCode.CONFLICT,
        "nothing was changed, as nothing waits for word of its disks at %s; see `tenure status`"
            .formatted(where));
  }

  private Async<DisksAreCurrent> accept(DisksAreCurrent word) {
    if (word.getAsking()) {
      return coldStart.checked().map(_ -> word);
    }
    if (!coldStart.isOpen()) {
      LOG.warn("{} takes its cluster's disks to be current, for an operator", parts.ports().self());
      parts.count("disks_declared_current");
    }
    return Async.of(word.toBuilder().setNeedless(!coldStart.declare()).build());
  }

  private static String time(long wallMillis) {
    return wallMillis == 0
        ? "not recorded"
        : Instant.ofEpochMilli(wallMillis).truncatedTo(ChronoUnit.SECONDS).toString();
  }
}
