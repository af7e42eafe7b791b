package io.tenure.core.shard;

import io.tenure.core.port.Address;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.CopyPage;
import io.tenure.core.wire.CopyRequest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** One attempt to fetch what a replica lacks, page by page, from each source until it runs dry. */
final class Copy {
  private final Messenger messenger;
  private final CopySteps steps;
  private final Replica replica;
  private final Queue<Address> sources;
  private final HostPolicy.Reservation reservation;
  private final BooleanSupplier wanted;
  private final Async<Boolean> result = new Async<>();

  Copy(
      Messenger messenger,
      CopySteps steps,
      Replica replica,
      List<Address> sources,
      HostPolicy.Reservation reservation,
      BooleanSupplier wanted) {
    this.messenger = messenger;
    this.steps = steps;
    this.replica = replica;
    this.sources = new ArrayDeque<>(sources);
    this.reservation = reservation;
    this.wanted = wanted;
  }

  /** Says in the end whether nothing is missing any more. The reservation is released by then. */
  Async<Boolean> run() {
    result.always(reservation::release);
    fetch();
    return result;
  }

  private void fetch() {
    Address source = sources.peek();
    if (source == null || !wanted.getAsBoolean()) {
      result.complete(false);
      return;
    }
    CopyRequest request = replica.copyRequest();
    messenger
        .call(source, request, CopyPage.class, 2 * CopySteps.PATIENCE_NANOS)
        .then(page -> steps.inTurn(replica.id, () -> store(request, page)))
        .whenDone(
            taken -> {
              if (!taken) {
                nextSource();
              }
            },
            refusal -> nextSource());
  }

  private boolean store(CopyRequest request, CopyPage page) {
    return wanted.getAsBoolean() && replica.take(request, page, () -> stored(request, page));
  }

  private void stored(CopyRequest request, CopyPage page) {
    if (!wanted.getAsBoolean()) {
      result.complete(false);
    } else if (replica.copyRequest().getMissingList().equals(request.getMissingList())
        && page.getRecordsCount() == 0) {
      // The source has already replaced the damaged record that was asked for.
      nextSource();
    } else {
      boolean finished = replica.missing().isEmpty();
      Async<?> paced = reservation.pace(page.getSerializedSize());
      if (finished) {
        result.complete(true);
      } else {
        paced.whenDone(go -> fetch(), refusal -> result.complete(false));
      }
    }
  }

  private void nextSource() {
    sources.remove();
    fetch();
  }
}
