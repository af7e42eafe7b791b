package io.tenure.core.shard.replication;

import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Scheduler;
import io.tenure.core.shard.Backlog;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.ShardMapMachine;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.TermProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps the shard map up to date with this host's primaries. A term that can open is reported at
 * once, since requests wait for it. What nobody waits for is gathered for a moment, or a large
 * repair would cost the controller one commit for each shard.
 */
final class Reports {
  private static final long GATHER_NANOS = Duration.ofMillis(200).toNanos();
  private static final long RETRY_NANOS = Duration.ofMillis(50).toNanos();

  private final Scheduler scheduler;
  private final ShardMapMachine map;
  private final Backlog<Primary> due;
  private final Set<Primary> gathering = new LinkedHashSet<>();
  private final Coalesced afterCopies;

  Reports(Scheduler scheduler, ShardMapMachine map) {
    this.scheduler = scheduler;
    this.map = map;
    due = new Backlog<>(scheduler, this::send);
    afterCopies = new Coalesced(scheduler, GATHER_NANOS, this::gathered);
  }

  /** The leader may have news. */
  void check(Primary primary) {
    if (primary.open()) {
      afterCopies.request();
      gathering.add(primary);
    } else {
      due.add(primary);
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

  private void send(List<Primary> primaries) {
    var reports = new ArrayList<TermProgress>();
    var reporting = new ArrayList<Primary>();
    for (Primary primary : primaries) {
      ShardState state = map.state(primary.replica().id);
      TermProgress news = state == null ? null : primary.news(state);
      if (news != null) {
        reports.add(news);
        reporting.add(primary);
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
