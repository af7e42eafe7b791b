package io.tenure.cli.data;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.core.backup.Backups;
import io.tenure.core.backup.Source;
import io.tenure.core.wire.CutPage;
import io.tenure.core.wire.CutRecord;
import io.tenure.core.wire.SavedObject;
import io.tenure.host.api.BackupRoutes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a cut from all hosts side by side, and has them keep it until this is closed. */
final class CutReader implements AutoCloseable {
  private static final int SHARDS_AT_ONCE_FOR_A_HOST = 2;
  private static final long KEEP_SECONDS = 5;

  /** How long a shard may be out of reach. A failover takes seconds. */
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final HostClient named;
  private final BackupRoutes.Taken cut;
  private final Ticker ticker;
  private final Map<Source, Entrances> entrances = new ConcurrentHashMap<>();
  private final ScheduledExecutorService keeper = Executors.newSingleThreadScheduledExecutor();
  private final LongAdder objects = new LongAdder();
  private final LongAdder shardsRead = new LongAdder();
  private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

  CutReader(HostClient named, BackupRoutes.Taken cut, Consumer<String> progress) {
    this.named = named;
    this.cut = cut;
    ticker = new Ticker(progress);
    var _ =
        keeper.scheduleAtFixedRate(
            () -> tell("keep"), KEEP_SECONDS, KEEP_SECONDS, TimeUnit.SECONDS);
  }

  List<ClassSize> readInto(BackupFolder folder) throws IOException {
    var writers = new ArrayList<BackupFolder.Writer>();
    var clusters = new Workers(cut.sources().size());
    try {
      for (Source source : cut.sources()) {
        var byClass = new HashMap<String, BackupFolder.Writer>();
        for (String className : cut.classes().keySet()) {
          writers.add(folder.new Writer(className, source.cluster()));
          byClass.put(className, writers.getLast());
        }
        clusters.run(() -> readCluster(source, byClass));
      }
      clusters.finish();
      var parts = new ArrayList<ClassSize>();
      for (BackupFolder.Writer writer : writers) {
        parts.add(writer.finish());
      }
      return parts;
    } finally {
      for (BackupFolder.Writer writer : writers) {
        writer.close();
      }
    }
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

  private void readCluster(Source source, Map<String, BackupFolder.Writer> byClass) {
    var hosts = new Entrances(named, source.cluster());
    entrances.put(source, hosts);
    var workers = new Workers(SHARDS_AT_ONCE_FOR_A_HOST * hosts.count());
    byClass.forEach(
        (className, writer) -> {
          var holders = Objects.requireNonNull(cut.holders().get(className));
          for (int shard = 0; shard < source.shards(); shard++) {
            var reading =
                new Backups.Reading(cut.cut(), cut.era(), className, holders, source, shard);
            workers.run(() -> readOrStopAll(hosts, reading, writer));
          }
        });
    workers.finish();
  }

  private void readOrStopAll(Entrances hosts, Backups.Reading reading, BackupFolder.Writer writer) {
    try {
      readShard(hosts, reading, writer);
    } catch (CommandFailure failed) {
      failure.compareAndSet(
          null,
          CommandFailure.refused(
              "the backup is incomplete and cannot be restored; take another. Cluster %s: %s"
                  .formatted(reading.source().cluster(), failed.getMessage())));
    } catch (RuntimeException failed) {
      failure.compareAndSet(null, failed);
    }
    RuntimeException first = failure.get();
    if (first != null) {
      throw first;
    }
  }

  private void readShard(Entrances hosts, Backups.Reading reading, BackupFolder.Writer writer) {
    // A new primary begins the shard again. The cut never changes, so any copy is as good.
    var seen = new HashSet<String>();
    CutPage page = CutPage.getDefaultInstance();
    do {
      page = next(hosts, reading, page);
      List<SavedObject> fresh =
          page.getRecordsList().stream()
              .map(CutRecord::getObject)
              .filter(object -> seen.add(object.getId()))
              .toList();
      writer.append(fresh);
      objects.add(fresh.size());
      long shards = cut.sources().stream().mapToLong(Source::shards).sum() * cut.classes().size();
      ticker.accept(shardsRead.sum() * 100 / shards + "% read, " + objects.sum() + " objects");
    } while (page.getNext() != 0 && failure.get() == null);
    shardsRead.increment();
  }

  /** From the shard's primary itself, so that pages stay off the links that replication uses. */
  private CutPage next(Entrances hosts, Backups.Reading reading, CutPage last) {
    var ref = new BackupRoutes.PageRef(reading, last.getNext());
    String process = Long.toHexString(last.getProcess());
    long began = System.nanoTime();
    var backoff = new Backoff();
    while (true) {
      try {
        byte[] page = hosts.call(process, at -> at.post("/v1/backup/page", ref, byte[].class));
        return CutPage.parseFrom(page);
      } catch (InvalidProtocolBufferException foreign) {
        throw CommandFailure.refused("a page is not as a Tenure host sends it: " + foreign);
      } catch (CommandFailure refused) {
        if (!Backoff.isPassing(refused.code())
            || failure.get() != null
            || System.nanoTime() - began > PATIENCE.toNanos()) {
          throw refused;
        }
        ticker.accept(
            "Waiting for cluster " + reading.source().cluster() + ": " + refused.getMessage());
        backoff = backoff.pause() ? backoff : new Backoff();
        process = hosts.anyProcess();
      }
    }
  }
}
