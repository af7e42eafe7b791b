package io.tenure.sim.run;

import io.tenure.check.Call;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Seat;
import io.tenure.protocol.Ids;
import io.tenure.sim.group.BrokenInvariant;
import io.tenure.sim.group.SimGroup;
import java.util.Comparator;
import java.util.List;

/**
 * Checks that abandoning loses only what may have lived in the abandoned cluster. A history alone
 * cannot show that, since it says nothing of heirs.
 */
final class LossWatch {
  private final List<Call> history;
  private final Configuration configuration;

  LossWatch(SimGroup group) {
    history = group.history();
    configuration = group.configurations().latest();
  }

  void check() {
    for (Call call : history) {
      if (call.outcome().equals("LOST") || (call.ok(Call.Op.ACTIVATE) && call.acceptLoss())) {
        check(
            call, history.stream().filter(other -> other.object().equals(call.object())).toList());
      }
    }
  }

  private void check(Call claim, List<Call> calls) {
    Call last =
        calls.stream()
            .filter(call -> call.ok(Call.Op.ACTIVATE))
            .filter(
                call -> claim.ok() ? call.epoch() < claim.epoch() : call.endUs() < claim.startUs())
            .max(Comparator.comparingLong(Call::epoch))
            .orElse(null);
    if (last == null || (claim.ok() && claim.era() == last.era())) {
      return;
    }
    // A claim that failed may have moved the object all the same. A deleted one may be forgotten.
    boolean explained =
        calls.stream()
            .anyMatch(
                call ->
                    switch (call.op()) {
                      case ACTIVATE ->
                          reachesAbandoned(call)
                              && (call.equals(last) || !call.ok() || call.endUs() > last.startUs());
                      case DELETE -> call.minted() && call.mayHaveHappened();
                      case WRITE, READ, RELEASE, HELD -> false;
                    });
    if (!explained) {
      throw new BrokenInvariant(
          "ONLY_THE_ABANDONED_ARE_LOST", claim + " though the object was last at " + last);
    }
  }

  /** Whether the caller's seat, or one in its line of heirs, was abandoned. */
  private boolean reachesAbandoned(Call call) {
    Seat seat = configuration.getSeats(Ids.seatOf(call.session()) - 1);
    while (seat.getAbandonedVersion() == 0 && seat.getRemovedVersion() != 0) {
      seat = configuration.getSeats(seat.getHeir() - 1);
    }
    return seat.getAbandonedVersion() != 0;
  }
}
