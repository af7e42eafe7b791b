package io.tenure.sim.shard;

import io.tenure.core.rpc.Async;
import io.tenure.core.work.Work;
import io.tenure.core.work.WorkScheduler;

/** Computing takes no time in the simulator, so no load fills a thread. */
public final class Overload {
  private Overload() {}

  /** As a host does that has too much of its own to do. */
  public static void turnAClaimAway(WorkScheduler work) {
    work.watch(() -> Integer.MAX_VALUE);
    var _ = work.run(Work.CLAIM, 0, 0, () -> Async.DONE);
    work.watch(() -> 0);
  }
}
