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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/**
 * Shows the courier the open tickets of a shard that has just come here, or in which it has dropped
 * some. That reads every head, so it is done only where there have been tickets.
 */
public final class TicketSearch {
  /** The calls that waited for the failover go first. */
  private static final long DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  /** Between two searches of a shard, each of which tries every ticket that still waits. */
  private static final long REST_NANOS = Duration.ofSeconds(8).toNanos();

  private final Scheduler scheduler;
  private final Pace pace;
  private final ServedShards servedShards;
  private final Predicate<Head> hasTickets;
  private final BiFunction<ServedShard, Key, Async<?>> courier;
  private final List<PrimaryHandle> due = new ArrayList<>();

  /** The shards that have a search coming, which has not begun. */
  private final Set<ServedShard> owing = new HashSet<>();

  private final Map<ServedShard, Async<?>> underWay = new HashMap<>();

  /** The search goes on from a record once the courier has taken it. */
  public TicketSearch(
      Scheduler scheduler,
      Pace pace,
      ServedShards servedShards,
      Predicate<Head> hasTickets,
      BiFunction<ServedShard, Key, Async<?>> courier) {
    this.scheduler = scheduler;
    this.pace = pace;
    this.servedShards = servedShards;
    this.hasTickets = hasTickets;
    this.courier = courier;
  }

  public void searchSoon(PrimaryHandle primary) {
    if (due.isEmpty()) {
      scheduler.after(DELAY_NANOS, this::searchAll);
    }
    due.add(primary);
  }

  /** For a shard in which the courier has dropped work. */
  public void searchAgain(ServedShard served) {
    if (owing.add(served)) {
      Runnable search =
          () -> {
            owing.remove(served);
            search(served);
          };
      underWay.getOrDefault(served, Async.DONE).always(() -> scheduler.after(REST_NANOS, search));
    }
  }

  private void searchAll() {
    List<PrimaryHandle> still = due.stream().filter(PrimaryHandle::serving).toList();
    due.clear();
    for (PrimaryHandle primary : still) {
      try {
        ServedShard served = servedShards.at(primary.shard());
        if (served != null && served.mark(ServedShard.SHARD_MARK).getHadTickets()) {
          search(served);
        }
      } catch (Refusal notYetServed) {
        searchSoon(primary);
      }
    }
  }

  private void search(ServedShard served) {
    if (served.serving()) {
      Async<?> pass =
          Async.attempt(() -> new Pass(pace, served, new Showing(served), () -> true).run());
      underWay.put(served, pass);
      pass.always(() -> underWay.remove(served, pass));
      pass.whenDone(_ -> {}, _ -> searchAgain(served));
    }
  }

  private final class Showing implements Pass.Chore {
    private final ServedShard served;

    Showing(ServedShard served) {
      this.served = served;
    }

    @Override
    public boolean concerns(Scanned record) {
      return record.key().kind() == Key.Kind.HOME
          && hasTickets.test(record.head(Head.getDefaultInstance()));
    }

    @Override
    public Async<?> run(Key key, int bytes) {
      return courier.apply(served, key);
    }
  }
}
