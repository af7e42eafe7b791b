package io.tenure.core.handover;

import io.tenure.core.port.Scheduler;
import io.tenure.core.record.Key;
import io.tenure.core.record.Pace;
import io.tenure.core.record.Scanned;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.ServedShards;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.wire.Head;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Shows the courier the records of a shard that has just come here, long before the {@link
 * Housekeeper} would. That reads every head, so it is done only where there have been tickets.
 */
public final class TicketSearch {
  /** The calls that waited for the failover go first. */
  private static final long DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private final Scheduler scheduler;
  private final Pace pace;
  private final ServedShards servedShards;
  private final Chores.Finding courier;
  private final List<PrimaryHandle> due = new ArrayList<>();

  public TicketSearch(
      Scheduler scheduler, Pace pace, ServedShards servedShards, Chores.Finding courier) {
    this.scheduler = scheduler;
    this.pace = pace;
    this.servedShards = servedShards;
    this.courier = courier;
  }

  public void searchSoon(PrimaryHandle primary) {
    if (due.isEmpty()) {
      scheduler.after(DELAY_NANOS, this::searchAll);
    }
    due.add(primary);
  }

  private void searchAll() {
    List<PrimaryHandle> still = due.stream().filter(PrimaryHandle::serving).toList();
    due.clear();
    for (PrimaryHandle primary : still) {
      try {
        ServedShard served = servedShards.at(primary.shard());
        if (served != null && served.mark(ServedShard.SHARD_MARK).getHadTickets()) {
          // One that meets damage leaves the rest to the housekeeper.
          var _ = new Pass(pace, served, new Showing(served, courier), () -> true).run();
        }
      } catch (Refusal notYetServed) {
        searchSoon(primary);
      }
    }
  }

  private record Showing(ServedShard served, Chores.Finding courier) implements Pass.Chore {
    @Override
    public boolean concerns(Scanned record) {
      if (record.key().kind() == Key.Kind.HOME) {
        courier.note(served, record.key(), record.head(Head.getDefaultInstance()));
      }
      return false;
    }

    @Override
    public Async<?> run(Key key, int bytes) {
      return Async.DONE;
    }
  }
}
