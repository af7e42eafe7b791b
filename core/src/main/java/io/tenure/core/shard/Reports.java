package io.tenure.core.shard;

import io.tenure.core.port.Scheduler;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.TermProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps the shard map up to date with this host's primaries. A term that can open is reported at
 * once, since requests wait for it. Finished copies are gathered for a moment, or a large repair
 * would cost the controller one commit for each.
 */
final class Reports {
  private static final long GATHER_NANOS = Duration.ofMillis(200).toNanos();
  private static final long RETRY_NANOS = Duration.ofMillis(50).toNanos();

  private final Scheduler scheduler;
  private final MapLedger map;
  private final Backlog<Leader> due;
  private final Set<Leader> gathering = new LinkedHashSet<>();

  Reports(Scheduler scheduler, MapLedger map) {
    this.scheduler = scheduler;
    this.map = map;
    due = new Backlog<>(scheduler, this::send);
  }

  /** The leader may have news. */
  void check(Leader leader) {
    if (leader.open()) {
      if (gathering.isEmpty()) {
        scheduler.after(GATHER_NANOS, this::gathered);
      }
      gathering.add(leader);
    } else {
      due.add(leader);
    }
  }

  /** Sent once: the host tries the term again before long, and declines again. */
  void decline(ShardId shard, long term) {
    map.report(
        List.of(
            TermProgress.newBuilder()
                .setShard(shard.packed())
                .setTerm(term)
                .setDeclined(true)
                .build()));
  }

  private void gathered() {
    due.addAll(gathering);
    gathering.clear();
  }

  private void send(List<Leader> leaders) {
    var reports = new ArrayList<TermProgress>();
    var reporting = new ArrayList<Leader>();
    for (Leader leader : leaders) {
      ShardState state = map.state(leader.replica().id);
      TermProgress news = state == null ? null : leader.news(state);
      if (news != null) {
        reports.add(news);
        reporting.add(leader);
      }
    }
    if (reports.isEmpty()) {
      return;
    }
    Runnable checkAgain = () -> reporting.forEach(this::check);
    map.report(reports)
        .whenDone(done -> checkAgain.run(), refusal -> scheduler.after(RETRY_NANOS, checkAgain));
  }
}
