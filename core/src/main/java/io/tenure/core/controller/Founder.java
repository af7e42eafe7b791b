package io.tenure.core.controller;

import io.tenure.core.controller.raft.Consensus;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Delays;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ControlBatch;
import io.tenure.core.wire.ControlFounding;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.List;

/** Begins an era with this host as its only voter, and sees it grow to full strength. */
final class Founder {
  private static final long PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

  private final Ports ports;
  private final Identity identity;
  private final Consensus consensus;
  private final RosterMachine roster;
  private final Census census;

  Founder(
      Ports ports, Identity identity, Consensus consensus, RosterMachine roster, Census census) {
    this.ports = ports;
    this.identity = identity;
    this.consensus = consensus;
    this.roster = roster;
    this.census = census;
  }

  /** Random in its low half, so that two operators' recoveries never share an era. */
  long eraAfter(long era) {
    return ((era >>> 32) + 1) << 32 | Integer.toUnsignedLong(ports.random().nextInt());
  }

  /** Completes once the hosts found are in and the voters chosen, or that has had its time. */
  Async<Done> found(
      long clusterId, ControlFounding founding, ControlBatch.Builder first, Census.Result found) {
    List<String> names = found.names();
    return identity
        .join(clusterId, founding.getEra())
        .then(
            synced -> {
              if (identity.era() != founding.getEra()) {
                throw new Refusal(ErrorCode.CONFLICT, "a later `cluster recover` took over");
              }
              identity.leaveDiskToRebuild();
              consensus.fence(founding.getEra());
              consensus.found(first.setFounding(founding));
              return Delays.until(
                  ports.scheduler(), PATIENCE_NANOS, () -> consensus.leadingTerm() != 0);
            })
        .then(
            leading -> {
              if (!leading) {
                throw new Refusal(
                    ErrorCode.UNKNOWN,
                    ports.self() + " has not come to lead; check its disk, then `tenure status`");
              }
              census.announceLeading(found);
              return Delays.until(ports.scheduler(), PATIENCE_NANOS, () -> isWhole(names));
            })
        .map(whole -> Done.DONE);
  }

  private boolean isWhole(List<String> names) {
    return roster.voters().size() == VoterPlan.wanted(roster.hosts().size())
        && names.stream().map(roster::host).allMatch(host -> host != null && host.up());
  }
}
