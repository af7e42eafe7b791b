package io.tenure.core.controller;

import io.tenure.core.controller.raft.Consensus;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ControlBatch;
import io.tenure.core.wire.ControlFounding;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Begins an era with this host as its only voter, and sees it grow to full strength. */
final class Founder {
  private static final long POLL_NANOS = Duration.ofMillis(50).toNanos();
  private static final int POLLS = 200;

  private final Ports ports;
  private final Identity identity;
  private final Consensus consensus;
  private final RosterLedger roster;
  private final Census census;

  Founder(Ports ports, Identity identity, Consensus consensus, RosterLedger roster, Census census) {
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
              consensus.fence(founding.getEra());
              consensus.found(first.setFounding(founding));
              return await(() -> consensus.leadingTerm() != 0, POLLS);
            })
        .then(
            leading -> {
              if (!leading) {
                throw new Refusal(
                    ErrorCode.UNKNOWN,
                    ports.self() + " has not come to lead; check its disk, then `tenure status`");
              }
              census.announceLeading(found);
              return await(() -> isWhole(names), POLLS);
            })
        .map(whole -> Done.DONE);
  }

  private boolean isWhole(List<String> names) {
    return roster.voters().size() == VoterPlan.wanted(roster.hosts().size())
        && names.stream().map(roster::host).allMatch(host -> host != null && host.up());
  }

  private Async<Boolean> await(BooleanSupplier condition, int polls) {
    if (condition.getAsBoolean() || polls == 0) {
      return Async.of(condition.getAsBoolean());
    }
    var result = new Async<Boolean>();
    ports.scheduler().after(POLL_NANOS, () -> await(condition, polls - 1).forwardTo(result));
    return result;
  }
}
