package io.tenure.cli.load;

import io.tenure.client.Callback;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Prefetches some of the objects that must come from elsewhere, as a login queue would. */
record Announcer(Site site) {
  /**
   * Starts a visit, at once or after announcing it.
   *
   * @param mistaken what a wrong announcement names in place of {@code id}, if anything
   * @param visit is given the time from which its wait counts
   */
  void before(
      String className,
      String id,
      @Nullable String mistaken,
      boolean create,
      long due,
      LongConsumer visit) {
    Workload workload = site.workload;
    if (workload.announcedShare == 0 || !site.draws.chance(workload.announcedShare)) {
      visit.accept(due);
      return;
    }
    String named = site.draws.chance(workload.announcedWrong) ? mistaken : id;
    if (named != null) {
      site.servers
          .any()
          .prefetch(className, named, create, Callback.of(this::count, failure -> count(false)));
    }
    site.loop.after(workload.announcedAhead.toNanos(), () -> visit.accept(site.loop.nowNanos()));
  }

  private void count(boolean taken) {
    if (!taken) {
      site.meter.tally().incident("prefetch turned away");
    }
  }
}
