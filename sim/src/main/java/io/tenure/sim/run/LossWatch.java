package io.tenure.sim.run;

import io.tenure.check.Call;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Seat;
import io.tenure.protocol.Ids;
import io.tenure.sim.group.BrokenInvariant;
import io.tenure.sim.group.SimGroup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Checks that abandoning loses only what may have lived in the abandoned cluster. A history alone
 * cannot show that, since it says nothing of heirs.
 */
final class LossWatch {
  /** Longer than any claim of the workload waits for an owner. */
  private static final long WAIT_US = 20_000_000;

  /**
   * A request to move an object. Its claimant may have died, and so be missing from the history.
   */
  private record Request(int table, String id, int forSeat, long sentUs) {}

  private final SimGroup group;
  private final List<Call> history;
  private final List<Request> requests = new ArrayList<>();

  LossWatch(SimGroup group) {
    this.group = group;
    history = group.history();
    group
        .world()
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof ClusterRequest remote && remote.getFetch().hasClaim()) {
                requests.add(
                    new Request(
                        remote.getTable(),
                        remote.getId(),
                        remote.getFetch().getForSeat(),
                        group.world().nowNanos() / 1000));
              }
            });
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
                          reachesAbandoned(Ids.seatOf(call.session()))
                              && (!call.ok() || call.endUs() > last.startUs());
                      case DELETE -> call.minted() && call.mayHaveHappened();
                      case WRITE, READ, RELEASE, PREFETCH, HELD -> false;
                    });
    if (!explained && !askedAwayAfter(last)) {
      throw new BrokenInvariant(
          "ONLY_THE_ABANDONED_ARE_LOST", claim + " though the object was last at " + last);
    }
  }

  private boolean askedAwayAfter(Call grant) {
    List<ObjectClass> classes = group.configurations().latest().getClassesList();
    return requests.stream()
        .anyMatch(
            request ->
                request.sentUs() > grant.startUs() - WAIT_US
                    && grant
                        .object()
                        .equals(classes.get(request.table() - 1).getName() + "/" + request.id())
                    && reachesAbandoned(request.forSeat()));
  }

  /** Whether the seat, or one in its line of heirs, was abandoned. */
  private boolean reachesAbandoned(int id) {
    Configuration configuration = group.configurations().latest();
    Seat seat = configuration.getSeats(id - 1);
    while (seat.getAbandonedVersion() == 0 && seat.getRemovedVersion() != 0) {
      seat = configuration.getSeats(seat.getHeir() - 1);
    }
    return seat.getAbandonedVersion() != 0;
  }
}
