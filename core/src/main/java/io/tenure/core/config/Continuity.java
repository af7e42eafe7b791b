package io.tenure.core.config;

import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Peer;
import java.util.List;
import java.util.Objects;

/**
 * Whether a standing that is over still says anything of the cluster's disks. This host may have
 * been out of touch since, while a majority of the voters worked on and was then put back. A voter
 * that was in touch within a standing knows as much as one whose standing runs.
 */
final class Continuity {
  private final Parts parts;
  private final Controller controller;
  private final Roster roster;
  private List<Peer> voters = List.of();
  private long inTouchUntilNanos;

  Continuity(Parts parts, Roster roster) {
    this.parts = parts;
    this.roster = roster;
    controller = parts.controller();
    inTouchUntilNanos = parts.nowNanos();
  }

  void standingRuns() {
    voters =
        roster.voters().stream()
            .map(roster::host)
            .filter(Objects::nonNull)
            .map(Roster.Host::peer)
            .toList();
  }

  /** Restarts that the other voters have worked through must not add up to a majority. */
  void leaderAnswered(long askedNanos) {
    if (mayVouchToOthers()) {
      standingRuns();
      inTouchUntilNanos = askedNanos + parts.settings().standing().toNanos();
    }
  }

  /** False if this process has seen no standing run, or lost touch while most voters restarted. */
  boolean isUnbroken() {
    return !voters.isEmpty()
        && (inTouchUntilNanos - parts.nowNanos() > 0
            || voters.stream().filter(this::hasRestarted).count() <= voters.size() / 2);
  }

  /** Only a voter that hears its leader is sure to know of every restart. */
  boolean mayVouchToOthers() {
    return controller.electorate().hearsLeader() && isUnbroken();
  }

  /** A new leader knows its voters' runs before its roster does. */
  private boolean hasRestarted(Peer voter) {
    Roster.Host host = roster.host(voter.name());
    return host == null
        || host.peer().incarnation() != voter.incarnation()
        || controller.electorate().runs().stream()
            .anyMatch(
                run ->
                    run.getName().equals(voter.name())
                        && run.getIncarnation() != voter.incarnation());
  }
}
