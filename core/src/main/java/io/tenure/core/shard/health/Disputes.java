package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.controller.PathTable;
import io.tenure.core.port.Scheduler;
import java.util.HashSet;
import java.util.Set;

/**
 * Which end of a bad link is at fault. A host that has lost its route to a rack may meet that
 * rack's hosts one at a time, so the disputes that it has just lost, or won on its word alone,
 * count against it too, as do its broken paths.
 */
final class Disputes {
  private static final long MEMORY_NANOS = SECONDS.toNanos(10);

  private final Scheduler scheduler;
  private final PathTable paths;
  private final Testimony settled = new Testimony();

  Disputes(Scheduler scheduler, PathTable paths) {
    this.paths = paths;
    this.scheduler = scheduler;
  }

  /** The accused, unless one of its witnesses is in more disputes, and so likelier at fault. */
  String commonFactor(Testimony said, String accused) {
    settled.keep(scheduler.nowNanos() - MEMORY_NANOS, _ -> true, _ -> true);
    String factor = accused;
    for (String witness : said.witnesses(accused)) {
      if (count(said, witness) > count(said, factor)) {
        factor = witness;
      }
    }
    return factor;
  }

  void settle(Testimony said, String loser) {
    Set<String> opponents = said.opponents(loser);
    opponents.forEach(opponent -> settled.add(opponent, loser, scheduler.nowNanos()));
    if (opponents.size() == 1) {
      settled.add(loser, opponents.iterator().next(), scheduler.nowNanos());
    }
  }

  private int count(Testimony said, String host) {
    var opponents = new HashSet<>(said.opponents(host));
    opponents.addAll(settled.witnesses(host));
    opponents.addAll(paths.ofCluster().of(host).keySet());
    return opponents.size();
  }
}
