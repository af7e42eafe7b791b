package io.tenure.core.directory;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.port.Ports;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Key;
import io.tenure.core.record.Scanned;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.ServedShards;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Shards;
import io.tenure.core.store.Store;
import io.tenure.core.wire.DirectoryEntry;
import io.tenure.core.work.Work;
import io.tenure.core.work.WorkScheduler;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * Folds decided rows into their pages, one shard at a time: after a shard came here, which also
 * packs what an earlier release left, when its rows have grown, and hourly if it has changed.
 */
public final class Packer {
  private static final long TICK_NANOS = SECONDS.toNanos(20);
  private static final long ROUND_NANOS = HOURS.toNanos(1);

  /** Folding rewrites a page for however few rows, so it waits for about so many to each. */
  private static final int ROWS_PER_PAGE = 16;

  /** So many rows are sorted together, so that a commit's rows share few pages. */
  private static final int ROWS_PER_LOT = 4_096;

  private static final int ROWS_PER_COMMIT = 64;

  /** What reading or folding a row costs, as so many bytes of state. */
  private static final int ROW_BYTES = 128;

  private static final Comparator<Key> BY_PAGE =
      Comparator.comparingInt(Key::subject).thenComparingInt(Key::list).thenComparing(Key::id);

  /** A shard as its last folding left it. */
  private record Packed(long records, long position, long atNanos) {}

  private final Ports ports;
  private final WorkScheduler work;
  private final ConfigView configView;
  private final Shards shards;
  private final ServedShards servedShards;
  private final Map<PrimaryHandle, Packed> packed = new LinkedHashMap<>();
  private final ArrayDeque<PrimaryHandle> due = new ArrayDeque<>();

  public Packer(
      Ports ports,
      WorkScheduler work,
      ConfigView configView,
      Shards shards,
      ServedShards servedShards) {
    this.ports = ports;
    this.work = work;
    this.configView = configView;
    this.shards = shards;
    this.servedShards = servedShards;
  }

  public void start() {
    ports.scheduler().after(TICK_NANOS, this::beginRound);
  }

  private void beginRound() {
    packed.keySet().removeIf(primary -> !primary.serving());
    if (Keeping.hasPages(configView)) {
      shards.primaries().stream().filter(this::isDue).forEach(due::add);
    }
    packNext();
  }

  private boolean isDue(PrimaryHandle primary) {
    if (primary.shard().table() != ShardId.DIRECTORY || !primary.serving()) {
      return false;
    }
    Packed last = packed.get(primary);
    return last == null
        || primary.records() > ROWS_PER_PAGE * (last.records() + 1)
        || (primary.position() != last.position()
            && ports.scheduler().nowNanos() - last.atNanos() > ROUND_NANOS);
  }

  /** A shard that is refused is still due in the next round. */
  private void packNext() {
    PrimaryHandle primary = due.poll();
    if (primary == null) {
      start();
      return;
    }
    Async.attempt(() -> pack(primary)).always(() -> ports.scheduler().soon(this::packNext));
  }

  private Async<Done> pack(PrimaryHandle primary) {
    ServedShard served = primary.serving() ? servedShards.at(primary.shard()) : null;
    return served == null ? Async.DONE : new Pass(served).run();
  }

  private final class Pass {
    private final ServedShard served;
    private final Store.Keys scan;
    private final TreeSet<Key> rows = new TreeSet<>(BY_PAGE);
    private final long position;

    /** The records that it has met, and not folded. */
    private long kept;

    private boolean scanned;
    private boolean folding;

    Pass(ServedShard served) {
      this.served = served;
      scan = served.primary().scan();
      position = served.primary().position();
    }

    Async<Done> run() {
      if (scanned && rows.isEmpty()) {
        packed.put(served.primary(), new Packed(kept, position, ports.scheduler().nowNanos()));
        return Async.DONE;
      }
      folding = !rows.isEmpty() && (folding || scanned || rows.size() >= ROWS_PER_LOT);
      return scan.fetch()
          .then(_ -> work.run(Work.TIDY, () -> folding ? foldSome() : scanSome()))
          .then(_ -> run());
    }

    private Async<Done> scanSome() {
      List<Store.Front> fronts = scan.fronts(Store.Keys.FETCHED);
      scanned = fronts.isEmpty();
      for (Store.Front front : fronts) {
        Scanned record = Scanned.of(front);
        if (record.key().kind() == Key.Kind.DIRECTORY
            && record.head(DirectoryEntry.getDefaultInstance()).getFirstHome() != 0
            && !Keeping.isOver(configView, record.key().subject(), record.key().list())) {
          rows.add(record.key());
        }
      }
      kept += fronts.size();
      work.moved((long) ROW_BYTES * fronts.size());
      return Async.DONE;
    }

    private Async<Done> foldSome() {
      Key first = rows.first();
      List<Key> some =
          rows.stream()
              .takeWhile(key -> key.subject() == first.subject() && key.list() == first.list())
              .limit(ROWS_PER_COMMIT)
              .toList();
      some.forEach(rows::remove);
      work.moved((long) ROW_BYTES * some.size());
      return new Entries(configView, served, first.subject(), first.list())
          .fold(some.stream().map(Key::id).toList())
          .map(
              folded -> {
                ports.probe().count("directory_rows_folded");
                kept -= folded;
                return Done.DONE;
              });
    }
  }
}
