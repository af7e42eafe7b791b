package io.tenure.core.shard.copying;

import io.tenure.core.port.Peer;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Terms;
import io.tenure.core.view.Views;
import io.tenure.core.wire.CopyPage;
import io.tenure.core.wire.ShardState;
import io.tenure.core.work.Timings;
import io.tenure.core.work.Work;
import io.tenure.core.work.WorkScheduler;
import java.util.Set;
import java.util.function.Supplier;

/** Says how urgent it is to read or store a page of a copy, and has it scheduled. */
public record CopySteps(Peer self, WorkScheduler work, Views views) {
  /** Stores a page of a copy to this host. */
  <T> Async<T> store(ShardId shard, CopyPage page, Supplier<T> step) {
    return run(
        shard,
        self,
        WorkScheduler.NO_DEADLINE,
        () -> {
          payFor(page);
          return step.get();
        });
  }

  /** Reads a page for another host, which tries its next source if this one has no time. */
  public Async<CopyPage> inTurn(ShardId shard, Peer target, Supplier<CopyPage> step) {
    return run(
        shard,
        target,
        Timings.PAGE_PATIENCE_NANOS,
        () -> {
          CopyPage page = step.get();
          payFor(page);
          return page;
        });
  }

  /**
   * Other work's bytes go on to two more replicas. A page's are only sent, or received and written,
   * which was measured at under half of that (journal/cheaper-moves.md).
   */
  private void payFor(CopyPage page) {
    work.moved(page.getSerializedSize() / 2);
  }

  /** Whether the shard lacks a sound copy, so that clients must put up with its repair. */
  boolean isPressing(ShardId shard) {
    ShardState state = views.current().shard(shard.packed());
    return state != null && kindOf(state) != Work.REPAIR;
  }

  /** A page for a shard's primary goes at once, since clients wait for it. */
  private <T> Async<T> run(ShardId shard, Peer target, long patienceNanos, Supplier<T> step) {
    ShardState state = views.current().shard(shard.packed());
    Supplier<Async<T>> job = () -> Async.of(step.get());
    if (state != null && Terms.is(Terms.primary(state), target)) {
      return Async.attempt(job);
    }
    return work.run(state == null ? Work.URGENT : kindOf(state), 0, patienceNanos, job);
  }

  private Work kindOf(ShardState state) {
    int copies = soundCopies(state);
    return copies <= 1
        ? Work.URGENT
        : copies < state.getPlacement().getReplicas() ? Work.REFILL : Work.REPAIR;
  }

  /** Its complete members, but for those that are set aside. */
  int soundCopies(ShardState state) {
    Set<String> setAside = views.current().hints().setAside();
    return (int) state.getCompleteList().stream().filter(host -> !setAside.contains(host)).count();
  }
}
