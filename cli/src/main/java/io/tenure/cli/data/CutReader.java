package io.tenure.cli.data;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.core.backup.Backups;
import io.tenure.core.backup.Source;
import io.tenure.core.wire.FeedPosition;
import io.tenure.host.api.BackupRoutes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a cut from all hosts side by side, and has them keep it until this is closed. */
final class CutReader implements AutoCloseable {
  /** How long a shard may be out of reach. A failover takes seconds. */
  static final Duration PATIENCE = Duration.ofMinutes(1);

  private static final int CALLS_AT_ONCE_FOR_A_HOST = 2;
  private static final long KEEP_SECONDS = 5;

  private final HostClient named;
  private final BackupRoutes.Taken cut;
  private final Duration patience;
  private final Ticker ticker;
  private final Map<Source, Entrances> entrances = new ConcurrentHashMap<>();
  private final ScheduledExecutorService keeper = Executors.newSingleThreadScheduledExecutor();
  private final Map<Long, Long> feeds = new ConcurrentSkipListMap<>();
  private final long shards;
  private final Watch watch = new Watch();

  private record Part(String className, String cluster, CutSink.Part writer) {}

  CutReader(
      HostClient named, BackupRoutes.Taken cut, Duration patience, Consumer<String> progress) {
    this.named = named;
    this.cut = cut;
    this.patience = patience;
    ticker = new Ticker(progress);
    shards = cut.sources().stream().mapToLong(Source::shards).sum() * cut.classes().size();
    var _ =
        keeper.scheduleAtFixedRate(
            () -> tell("keep"), KEEP_SECONDS, KEEP_SECONDS, TimeUnit.SECONDS);
  }

  /** From then on, the reading does without the named host if that fails. */
  void findHosts() {
    var clusters = new Workers(cut.sources().size());
    for (Source source : cut.sources()) {
      clusters.run(() -> entrances.put(source, new Entrances(named, source.cluster())));
    }
    clusters.finish();
  }

  /** After {@link #findHosts}. */
  List<ClassSize> readInto(CutSink sink, Consumer<List<BackupRoutes.Absent>> absent)
      throws IOException {
    var writers = new ArrayList<Part>();
    var clusters = new Workers(cut.sources().size());
    try {
      // A retired cluster and the one rebuilt under its name are two sources, and share their
      // files.
      for (var namesakes :
          cut.sources().stream()
              .collect(groupingBy(Source::cluster, LinkedHashMap::new, toList()))
              .entrySet()) {
        var byClass = new HashMap<String, CutSink.Part>();
        for (String className : cut.classes().keySet()) {
          String cluster = namesakes.getKey();
          writers.add(new Part(className, cluster, sink.writer(className, cluster)));
          byClass.put(className, writers.getLast().writer());
        }
        namesakes
            .getValue()
            .forEach(source -> clusters.run(() -> readCluster(source, byClass, absent)));
      }
      clusters.finish();
      var parts = new ArrayList<ClassSize>();
      for (Part part : writers) {
        long objects = part.writer().finish();
        parts.add(
            new ClassSize(part.className(), part.cluster(), objects, part.writer().stateBytes()));
      }
      return parts;
    } finally {
      for (Part part : writers) {
        part.writer().close();
      }
    }
  }

  /** As in the manifest, once all has been read. */
  @Nullable Map<Long, Long> feeds() {
    return feeds.isEmpty() ? null : feeds;
  }

  @Override
  public void close() {
    keeper.shutdownNow();
    tell("end");
  }

  /** Through the named host, or if that has failed, through another. */
  private void tell(String step) {
    var ref = new BackupRoutes.CutRef(cut.cut(), cut.sources());
    try {
      named.post("/v1/backup/" + step, ref, Map.class);
    } catch (CommandFailure unheard) {
      for (Entrances others : entrances.values()) {
        try {
          others.call(at -> at.post("/v1/backup/" + step, ref, Map.class));
          return;
        } catch (CommandFailure unheardToo) {
          // A host that hears nothing drops the cut in the end, and says so if it is read again.
        }
      }
    }
  }

  private void readCluster(
      Source source,
      Map<String, CutSink.Part> byClass,
      Consumer<List<BackupRoutes.Absent>> absent) {
    Entrances hosts = Objects.requireNonNull(entrances.get(source));
    var workers = new Workers(CALLS_AT_ONCE_FOR_A_HOST * hosts.count());
    byClass.forEach(
        (className, writer) -> {
          var holders = Objects.requireNonNull(cut.holders().get(className));
          var reading = new Backups.Reading(cut.cut(), cut.era(), className, holders, source);
          var part = new PartReader(hosts, reading, writer, absent, watch);
          List<String> processes = hosts.processes();
          for (int call = 0; call < CALLS_AT_ONCE_FOR_A_HOST * hosts.count(); call++) {
            String process = processes.isEmpty() ? null : processes.get(call % processes.size());
            workers.run(() -> watch.over(source, () -> part.readThrough(process)));
          }
        });
    workers.finish();
  }

  /** Shows the progress of all the parts, and stops them all at the first failure. */
  final class Watch {
    private final LongAdder objects = new LongAdder();
    private final LongAdder shardsRead = new LongAdder();
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

    void advance(int moreObjects, int moreShards) {
      objects.add(moreObjects);
      shardsRead.add(moreShards);
      ticker.accept(shardsRead.sum() * 100 / shards + "% read, " + objects.sum() + " objects");
    }

    void note(FeedPosition atCut) {
      feeds.put(atCut.getFeed(), atCut.getSerial());
    }

    void waitFor(Source source, CommandFailure refusal) {
      ticker.accept("Waiting for cluster " + source.cluster() + ": " + refusal.getMessage());
    }

    boolean isOutOfPatience(long sinceNanos) {
      return System.nanoTime() - sinceNanos > patience.toNanos();
    }

    void stopIfFailed() {
      RuntimeException first = failure.get();
      if (first != null) {
        throw first;
      }
    }

    private void over(Source source, Runnable work) {
      try {
        work.run();
      } catch (CommandFailure failed) {
        failure.compareAndSet(
            null,
            failed.reworded(
                "the backup is incomplete and cannot be restored; take another. Cluster %s: %s"
                    .formatted(source.cluster(), failed.getMessage())));
      } catch (RuntimeException failed) {
        failure.compareAndSet(null, failed);
      }
      stopIfFailed();
    }
  }
}
