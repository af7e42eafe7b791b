package io.tenure.core.config;

import com.google.protobuf.Empty;
import io.tenure.core.Settings;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.SoleVoter;
import io.tenure.core.wire.SoleVoterState;
import io.tenure.core.wire.StandingRequest;
import io.tenure.protocol.wire.ErrorCode;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * On the leader: gives a cluster of one voter standing on one machine at a time. A copy of its
 * folder elects itself, and only the other clusters can see that there are two.
 */
final class SoleVoters {
  private record Asker(String cluster, long era) {
    Asker(SoleVoter voter) {
      this(voter.getCluster(), voter.getEra());
    }
  }

  private record Holder(long lock, long askedNanos) {}

  private final Parts parts;
  private final Map<Asker, Holder> holders = new HashMap<>();
  private final SoleVoterMachine logged = new SoleVoterMachine();
  private final Function<SoleVoter, Async<Empty>> commit;

  SoleVoters(Parts parts) {
    this.parts = parts;
    commit =
        parts
            .controller()
            .register(
                "sole-voters",
                logged,
                SoleVoter.getDefaultInstance(),
                Empty.getDefaultInstance(),
                SoleVoterState.getDefaultInstance());
    parts.controller().onLeadership(this::takeOver);
  }

  /** The last leader may have given each of them standing until now. */
  private void takeOver() {
    for (SoleVoter voter : logged.snapshot().getAdmittedList()) {
      holders.put(new Asker(voter), new Holder(voter.getLock(), parts.nowNanos()));
    }
  }

  /** False while a process with another lock may still have standing from this cluster. */
  Async<Boolean> admit(StandingRequest request) {
    if (request.getSoleLock() == 0 || request.getCluster().equals(parts.ports().self().cluster())) {
      return Async.of(true);
    }
    var voter =
        SoleVoter.newBuilder()
            .setCluster(request.getCluster())
            .setEra(request.getEra())
            .setLock(request.getSoleLock())
            .build();
    return renew(voter) ? log(voter) : Async.of(false);
  }

  private Async<Boolean> log(SoleVoter voter) {
    return logged.snapshot().getAdmittedList().contains(voter)
            || !parts.controller().clusterRuns(logged.since())
        ? Async.of(true)
        : commit.apply(voter).map(_ -> true);
  }

  /** Whether this cluster's only voter last had standing on another machine, or before a reboot. */
  boolean ownHasMoved() {
    SoleVoter own = own();
    return own.getLock() != 0
        && logged.snapshot().getAdmittedList().stream()
            .anyMatch(last -> new Asker(last).equals(new Asker(own)) && !last.equals(own));
  }

  /** Once the cluster has had standing. */
  void noteOwn() {
    if (parts.controller().leading() && parts.soleLock() != 0) {
      var _ = log(own());
    }
  }

  private SoleVoter own() {
    return SoleVoter.newBuilder()
        .setCluster(parts.ports().self().cluster())
        .setEra(parts.controller().era())
        .setLock(parts.soleLock())
        .build();
  }

  private boolean renew(SoleVoter voter) {
    long now = parts.nowNanos();
    long outwait = Settings.outwaitNanos(parts.settings().standing());
    holders.values().removeIf(holder -> now - holder.askedNanos() > outwait);
    var asking = new Holder(voter.getLock(), now);
    return holders
        .merge(
            new Asker(voter), asking, (first, _) -> first.lock() == asking.lock() ? asking : first)
        .equals(asking);
  }

  /** The only refusal of standing that is a {@code CONFLICT}. */
  static Refusal twinAt(Seat witness) {
    return new Refusal(
        ErrorCode.CONFLICT,
        ("%s has lately heard from this cluster's only host on another machine, or before a reboot."
                + " This one serves once that has been silent for a standing; if it is a copy, stop one of them")
            .formatted(witness.getCluster()));
  }
}
