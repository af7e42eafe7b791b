package io.tenure.core.shard.copying;

import io.tenure.core.port.Address;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.HostPolicy;
import io.tenure.core.shard.PageSink;
import io.tenure.core.shard.Replica;
import io.tenure.core.wire.CopyPage;
import io.tenure.core.wire.CopyRequest;
import io.tenure.core.work.Timings;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** One attempt to fetch what a replica lacks, page by page, from each source until it runs dry. */
final class Copy {
  enum Outcome {
    /** Nothing is missing any more. */
    FINISHED,
    /** It was stopped, or a source was busy or silent, so another attempt may well get further. */
    INTERRUPTED,
    /** Every source in reach answered, and none has anything that is missing. */
    FRUITLESS
  }

  private final Messenger messenger;
  private final Scheduler scheduler;
  private final CopySteps steps;
  private final PageSize pageSize;
  private final Replica replica;
  private final PageSink sink;
  private final Queue<Address> sources;
  private final HostPolicy.Reservation reservation;
  private final BooleanSupplier wanted;
  private final Async<Outcome> result = new Async<>();
  private Outcome ifSourcesRunOut = Outcome.FRUITLESS;
  private long askedNanos;

  Copy(
      Messenger messenger,
      Scheduler scheduler,
      CopySteps steps,
      PageSize pageSize,
      Replica replica,
      List<Address> sources,
      HostPolicy.Reservation reservation,
      BooleanSupplier wanted) {
    this.messenger = messenger;
    this.scheduler = scheduler;
    this.steps = steps;
    this.pageSize = pageSize;
    this.replica = replica;
    sink = new PageSink(replica);
    this.sources = new ArrayDeque<>(sources);
    this.reservation = reservation;
    this.wanted = wanted;
  }

  /** The reservation is released by the time that it ends. */
  Async<Outcome> run() {
    result.always(reservation::release);
    fetch();
    return result;
  }

  private void fetch() {
    Address source = sources.peek();
    if (source == null || !wanted.getAsBoolean()) {
      result.complete(wanted.getAsBoolean() ? ifSourcesRunOut : Outcome.INTERRUPTED);
      return;
    }
    int bytes = steps.isPressing(replica.id) ? pageSize.bytes() : PageSize.LEAST_BYTES;
    CopyRequest request = sink.request().toBuilder().setPageBytes(bytes).build();
    askedNanos = scheduler.nowNanos();
    messenger
        .call(source, request, CopyPage.class, 2 * Timings.PAGE_PATIENCE_NANOS)
        .then(page -> steps.store(replica.id, page, () -> store(request, page)))
        .whenDone(
            taken -> {
              if (!taken) {
                nextSource();
              }
            },
            refusal -> {
              noteTime(0);
              ifSourcesRunOut = Outcome.INTERRUPTED;
              nextSource();
            });
  }

  private boolean store(CopyRequest request, CopyPage page) {
    return wanted.getAsBoolean() && sink.take(request, page, () -> stored(request, page));
  }

  private void stored(CopyRequest request, CopyPage page) {
    if (!wanted.getAsBoolean()) {
      result.complete(Outcome.INTERRUPTED);
    } else if (sink.request().getMissingList().equals(request.getMissingList())
        && page.getRecordsCount() == 0
        && !page.hasRuin()) {
      // The source has already replaced the damaged record that was asked for.
      nextSource();
    } else {
      ifSourcesRunOut = Outcome.INTERRUPTED;
      boolean finished = replica.coverage().missing().isEmpty();
      Async<?> paced = reservation.pace(page.getSerializedSize());
      if (finished) {
        result.complete(Outcome.FINISHED);
      } else {
        paced.always(() -> noteTime(page.getSerializedSize()));
        paced.whenDone(go -> fetch(), refusal -> result.complete(Outcome.INTERRUPTED));
      }
    }
  }

  /** Moves wait for their own share, which says nothing of a repair's pages. */
  private void noteTime(int pageBytes) {
    if (steps.isPressing(replica.id)) {
      pageSize.took(scheduler.nowNanos() - askedNanos, pageBytes);
    }
  }

  private void nextSource() {
    sources.remove();
    fetch();
  }
}
