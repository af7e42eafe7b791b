package io.tenure.core.config;

import io.tenure.core.Settings;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.StandingRequest;
import io.tenure.protocol.wire.ErrorCode;
import java.util.HashMap;
import java.util.Map;

/**
 * On the leader: gives a cluster of one voter standing on one machine at a time. A copy of its
 * folder elects itself, and only the other clusters can see that there are two.
 */
final class SoleVoters {
  private record Asker(String cluster, long era) {}

  private record Holder(long lock, long askedNanos) {}

  private final Parts parts;
  private final Map<Asker, Holder> holders = new HashMap<>();

  SoleVoters(Parts parts) {
    this.parts = parts;
  }

  /** False while a process with another lock may still have standing from this host. */
  boolean admits(StandingRequest request) {
    if (request.getSoleLock() == 0) {
      return true;
    }
    long now = parts.nowNanos();
    long outwait = Settings.outwaitNanos(parts.settings().standing());
    holders.values().removeIf(holder -> now - holder.askedNanos() > outwait);
    var asking = new Holder(request.getSoleLock(), now);
    return holders
        .merge(
            new Asker(request.getCluster(), request.getEra()),
            asking,
            (first, _) -> first.lock() == asking.lock() ? asking : first)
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
