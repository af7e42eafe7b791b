package io.tenure.cli.data;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.core.backup.Backups;
import io.tenure.core.wire.CutPage;
import io.tenure.core.wire.CutPages;
import io.tenure.core.wire.CutRecord;
import io.tenure.host.api.BackupRoutes;
import io.tenure.protocol.wire.ErrorCode;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one class of one cluster. A shard is read from its primary itself if that can be reached,
 * so that its pages stay off the links that replication uses. Small shards share a call.
 */
final class PartReader {
  private final Entrances hosts;
  private final Backups.Reading reading;
  private final CutSink.Part writer;
  private final Consumer<List<BackupRoutes.Absent>> absent;
  private final CutReader.Watch watch;

  /** The shards that are yet to be begun: by their primary's process, and the others. */
  private final Map<String, Queue<Integer>> served = new ConcurrentHashMap<>();

  private final Queue<Integer> elsewhere = new ArrayDeque<>();
  private long shardsRead;
  private long bytesRead;

  /** A new primary begins the shard again. The cut never changes, so any copy is as good. */
  private static final class Shard {
    final int index;
    final Set<String> seen = new HashSet<>();
    long token;
    long bytes;

    Shard(int index) {
      this.index = index;
    }
  }

  PartReader(
      Entrances hosts,
      Backups.Reading reading,
      CutSink.Part writer,
      Consumer<List<BackupRoutes.Absent>> absent,
      CutReader.Watch watch) {
    this.hosts = hosts;
    this.reading = reading;
    this.writer = writer;
    this.absent = absent;
    this.watch = watch;
    var asking = new Workers(hosts.count());
    hosts.processes().forEach(process -> asking.run(() -> askWhatItServes(process)));
    asking.finish();
    var unclaimed = new BitSet();
    unclaimed.set(0, reading.source().shards());
    // Two hosts may claim a shard that is moving.
    for (Queue<Integer> own : served.values()) {
      own.removeIf(shard -> !unclaimed.get(shard));
      own.forEach(unclaimed::clear);
    }
    unclaimed.stream().forEach(elsewhere::add);
  }

  /** Returns once no shard is left to begin. Several threads call it for each host. */
  void readThrough(@Nullable String process) {
    for (List<Shard> shards = take(process); !shards.isEmpty(); shards = take(process)) {
      read(process, shards);
    }
  }

  private void askWhatItServes(String process) {
    String path = "/v1/backup/served/" + HostClient.encode(reading.className());
    try {
      var answer = hosts.call(process, at -> at.get(path, BackupRoutes.Served.class));
      served.put(process, new ArrayDeque<>(answer.shards()));
    } catch (CommandFailure untold) {
      // Its shards are read through the others.
    }
  }

  /** As many as are likely to fit a call. Names hash evenly, so those read so far tell the size. */
  private synchronized List<Shard> take(@Nullable String process) {
    Queue<Integer> from = process == null ? null : served.get(process);
    if (from == null || from.isEmpty()) {
      from = elsewhere;
    }
    if (from.isEmpty()) {
      from = served.values().stream().filter(each -> !each.isEmpty()).findAny().orElse(from);
    }
    long fitting = shardsRead * Backups.PAGES_BYTES / 2 / Math.max(1, bytesRead);
    long width = Math.clamp(Math.min(fitting, shardsRead), 1, Backups.MOST_SHARDS_AT_ONCE);
    var shards = new ArrayList<Shard>();
    while (shards.size() < width && !from.isEmpty()) {
      shards.add(new Shard(from.remove()));
    }
    return shards;
  }

  private void read(@Nullable String preferred, List<Shard> shards) {
    String process = preferred;
    // A refusal begins the shard again, so only what is new shows that the reading gets anywhere.
    long reached = -1;
    long stuckSince = 0;
    var backoff = new Backoff();
    for (List<Shard> left = shards; !left.isEmpty(); ) {
      watch.stopIfFailed();
      try {
        left = save(left, ask(process, left));
      } catch (CommandFailure refusal) {
        long saved = shards.stream().mapToLong(shard -> shard.seen.size()).sum();
        if (saved > reached) {
          reached = saved;
          stuckSince = System.nanoTime();
        }
        if (!Backoff.isPassing(refusal.code()) || watch.isOutOfPatience(stuckSince)) {
          throw refusal;
        }
        if (left.size() > 1) {
          // One shard's trouble, or their size together, must not hold up the others.
          left.forEach(shard -> read(preferred, List.of(shard)));
          return;
        }
        watch.waitFor(reading.source(), refusal);
        backoff = backoff.pause() ? backoff : new Backoff();
        process = hosts.anyProcess();
      }
    }
  }

  private List<CutPage> ask(@Nullable String process, List<Shard> shards) {
    var cursors = new ArrayList<Backups.Cursor>();
    shards.forEach(shard -> cursors.add(new Backups.Cursor(shard.index, shard.token)));
    var ref = new BackupRoutes.PageRef(reading, cursors);
    byte[] answer;
    try {
      answer =
          hosts.carry(
              reading.className(),
              process,
              at -> at.post("/v1/backup/page?envelopes", ref, byte[].class));
    } catch (CommandFailure failure) {
      // The last host that was left did not answer. It may be restarting, and the cut outlasts
      // that.
      throw failure.code() == null
          ? CommandFailure.of(ErrorCode.UNAVAILABLE, Objects.requireNonNull(failure.getMessage()))
          : failure;
    }
    try {
      CodedInputStream in = UnsafeByteOperations.unsafeWrap(answer).newCodedInput();
      in.enableAliasing(true);
      return CutPages.parseFrom(in).getPagesList();
    } catch (IOException foreign) {
      throw CommandFailure.refused("a page is not as a Tenure host sends it: " + foreign);
    }
  }

  /** Returns the shards that have more. */
  private List<Shard> save(List<Shard> shards, List<CutPage> pages) {
    var fresh = new ArrayList<CutRecord>();
    var left = new ArrayList<Shard>();
    for (int i = 0; i < shards.size(); i++) {
      Shard shard = shards.get(i);
      for (CutRecord record : pages.get(i).getRecordsList()) {
        shard.bytes += record.getSerializedSize();
        if (shard.seen.add(record.getObject().getId())) {
          fresh.add(record);
        }
      }
      absent.accept(
          pages.get(i).getAbsencesList().stream()
              .map(each -> BackupRoutes.Absent.of(reading.className(), each))
              .toList());
      if (pages.get(i).hasPosition()) {
        watch.note(pages.get(i).getPosition());
      }
      shard.token = pages.get(i).getNext();
      if (shard.token == 0) {
        noteSize(shard);
      } else {
        left.add(shard);
      }
    }
    writer.appendRecords(fresh);
    watch.advance(fresh.size(), shards.size() - left.size());
    return left;
  }

  private synchronized void noteSize(Shard shard) {
    shardsRead++;
    bytesRead += shard.bytes;
  }
}
