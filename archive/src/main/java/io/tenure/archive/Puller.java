package io.tenure.archive;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.archive.files.Archive;
import io.tenure.archive.files.Barrier;
import io.tenure.archive.files.Change;
import io.tenure.archive.files.Coverage;
import io.tenure.archive.files.Departures;
import io.tenure.archive.files.Gap;
import io.tenure.archive.files.Series;
import io.tenure.archive.files.Skew;
import io.tenure.archive.files.Timeline;
import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.data.Backoff;
import io.tenure.core.history.FeedCursors;
import io.tenure.core.wire.FeedChange;
import io.tenure.core.wire.FeedPage;
import io.tenure.core.wire.FeedPages;
import io.tenure.core.wire.FeedPull;
import io.tenure.host.api.HistoryRoutes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Fills one series: pulls from every host of its cluster, stores a batch, and says that it has. */
final class Puller implements Chore.Step {
  private static final long BATCH_BYTES = 64 << 20;

  /** How often the other series are listed for a barrier, which is stored even with no change. */
  private static final long LISTING_NANOS = Duration.ofSeconds(10).toNanos();

  /** Longer than a live archiver is quiet. */
  private static final Duration STAND_BY = Duration.ofSeconds(15);

  private static final Duration ANSWER_TIME = Duration.ofMillis(500);

  private final Archive archive;
  private final Series.Name name;
  private final FeedPull blank;
  private final Duration interval;
  private final Supplier<List<HostClient>> hosts;
  private final Clocks clocks;
  private final Consumer<String> log;

  /** By host. One that is slow or frozen holds no batch up, and is not asked again meanwhile. */
  private final Map<String, Question> asked = new HashMap<>();

  private record Question(long askedNanos, Future<FeedPages> answer) {}

  private @Nullable FeedCursors cursors;
  private @Nullable RuntimeException lastingRefusal;
  private Coverage last = Coverage.NOTHING;
  private Map<Long, Long> run = Map.of();
  private long lastBatch;
  private long triedBatch;
  private long latestChangeMs;
  private boolean hasRival;
  private final List<Change> batch = new ArrayList<>();
  private long batchBytes;
  private long storedNanos = System.nanoTime();
  private long nextListingNanos;
  private Map<String, Long> listed = Map.of();
  private @Nullable Drain drain;
  private Barrier barrier = new Barrier(0, -1, Map.of());

  Puller(
      Archive archive,
      Series.Name name,
      boolean takeOver,
      Duration interval,
      Supplier<List<HostClient>> hosts,
      Clocks clocks,
      Consumer<String> log) {
    this.clocks = clocks;
    this.archive = archive;
    this.name = name;
    this.interval = interval;
    this.hosts = hosts;
    this.log = log;
    blank =
        FeedPull.newBuilder()
            .setClassName(name.className())
            .setArchive(archive.id())
            .setTakeOver(takeOver)
            .setPart(name.part() - 1)
            .setParts(name.parts())
            .build();
  }

  @Override
  public Duration run() throws IOException, InterruptedException {
    long began = System.nanoTime();
    if (cursors == null && !resume()) {
      return STAND_BY;
    }
    FeedCursors at = requireNonNull(cursors);
    lastingRefusal = null;
    Coverage.Seat seat = last.seats().get(name.cluster());
    if (last.ended() && seat != null && !last.joined().contains(name.cluster())) {
      at.noteEndOf(seat.number());
    }
    if (drain == null) {
      drain = beginDrain(at);
    }
    List<HostClient> due = hosts.get();
    while (!due.isEmpty()
        && batchBytes < BATCH_BYTES
        && System.nanoTime() - began < interval.toNanos()) {
      due = pull(at, due);
    }
    // A busy host gives only a share of its time, which must not go unused while this stores.
    due.forEach(host -> ask(host, at.pull(host.url(), false)));
    if (drain.isDone(at)) {
      barrier = drain.barrier;
      drain = null;
    }
    if (hasNews(at) && store(at)) {
      hosts.get().forEach(host -> ask(host, at.pull(host.url(), true)));
    }
    if (lastingRefusal != null) {
      throw lastingRefusal;
    }
    return !due.isEmpty() ? Duration.ZERO : interval.minusNanos(System.nanoTime() - began);
  }

  private Drain beginDrain(FeedCursors at) throws IOException {
    if (System.nanoTime() - nextListingNanos >= 0 && !at.ended()) {
      listed = archive.lastBatches(name.className());
      nextListingNanos = System.nanoTime() + LISTING_NANOS;
    }
    return new Drain(new Barrier(System.currentTimeMillis(), at.era(), listed), System.nanoTime());
  }

  /** False while another archiver fills the series. */
  private boolean resume() throws IOException {
    Series series = archive.series(name);
    hasRival &= series.lastBatch() != lastBatch;
    lastBatch = series.lastBatch();
    if (!hasRival) {
      var ends = new Timeline();
      for (Series each : siblings()) {
        Series.Piece piece = each.pieces().getLast();
        ends.add(each.name(), piece, archive.coverage(piece.item()));
      }
      last = ends.startOf(name);
      run = Coverage.newRun(lastBatch + 1);
      latestChangeMs = last.coveredMs();
      // What another run had drained, but not stored, is no part of this one's batches.
      drain = null;
      barrier =
          requireNonNullElse(ends.of(name).barrier(), new Barrier(last.coveredMs(), -1, Map.of()));
      nextListingNanos = System.nanoTime();
      clocks.noteStamp(last.coveredMs(), System.nanoTime());
      var resumed = new FeedCursors(blank, last.coveredMs(), last.era());
      learnPositions(resumed);
      cursors = resumed;
    }
    return !hasRival;
  }

  /** The series of this cluster, of any part. */
  private List<Series> siblings() throws IOException {
    return archive.series(name.className()).stream()
        .filter(each -> each.name().cluster().equals(name.cluster()))
        .toList();
  }

  private void learnPositions(FeedCursors at) throws IOException {
    for (Series each : siblings()) {
      at.learn(archive.positions(each));
    }
  }

  /** Gives the hosts that have more, or have yet to answer. */
  private List<HostClient> pull(FeedCursors at, List<HostClient> due) throws InterruptedException {
    for (HostClient host : due) {
      collect(at, host, 0);
      ask(host, at.pull(host.url(), false));
    }
    long deadline = System.nanoTime() + ANSWER_TIME.toNanos();
    var more = new ArrayList<HostClient>();
    for (HostClient host : due) {
      if (collect(at, host, deadline - System.nanoTime())) {
        more.add(host);
      }
    }
    return more;
  }

  private void ask(HostClient host, FeedPull pull) {
    var call = new FutureTask<>(() -> pages(host, archive.group(), name.cluster(), pull, clocks));
    if (asked.putIfAbsent(host.url(), new Question(System.nanoTime(), call)) == null) {
      Thread.startVirtualThread(call);
    }
  }

  /** Makes one pull, and notes the host's clock. */
  static FeedPages pages(
      HostClient host, String group, String cluster, FeedPull pull, Clocks clocks)
      throws IOException {
    long askedNanos = System.nanoTime();
    byte[] answer =
        host.post(
            "/v1/archive/pages?group=" + group + "&cluster=" + HostClient.encode(cluster),
            new HistoryRoutes.Pull(pull.toByteArray()),
            byte[].class);
    long answeredNanos = System.nanoTime();
    CodedInputStream in = UnsafeByteOperations.unsafeWrap(answer).newCodedInput();
    in.enableAliasing(true);
    FeedPages pages = FeedPages.parseFrom(in);
    clocks.noteAnswer(cluster, pages, askedNanos, answeredNanos);
    return pages;
  }

  private boolean collect(FeedCursors at, HostClient host, long waitNanos)
      throws InterruptedException {
    Question call = asked.remove(host.url());
    if (call == null) {
      return false;
    }
    try {
      FeedPages pages = call.answer().get(waitNanos, TimeUnit.NANOSECONDS);
      long latestMs = 0;
      for (FeedChange change : at.accept(host.url(), pages)) {
        Change row = Change.of(change, name.cluster(), pages.getSeatsList(), lastBatch + 1);
        batch.add(row);
        batchBytes += row.bytes();
        latestMs = Math.max(latestMs, Math.max(row.timeMs(), row.previousMs()));
      }
      clocks.noteStamp(latestMs, System.nanoTime());
      requireNonNull(drain).note(pages, call.askedNanos());
      return pages.getPagesList().stream().anyMatch(FeedPage::getMore);
    } catch (TimeoutException late) {
      asked.put(host.url(), call);
      return true;
    } catch (ExecutionException failed) {
      // A host that is down has no shards. One that refuses for good needs an operator.
      if (CommandFailure.unwrap(failed) instanceof CommandFailure refusal
          && (refusal.code() == null || Backoff.isPassing(refusal.code()))) {
        return false;
      }
      lastingRefusal = CommandFailure.unwrap(failed);
    }
    return false;
  }

  private boolean hasNews(FeedCursors at) {
    boolean advanced = at.throughMs() != last.coveredMs();
    return !batch.isEmpty()
        || at.gap() != null
        || at.hasUnconfirmed()
        || (advanced && at.ended() != last.ended())
        || (advanced && !at.ended() && (last.coveredMs() <= latestChangeMs || hasNewBarrier()));
  }

  private boolean hasNewBarrier() {
    Barrier stored = last.barrier();
    return stored == null
        || stored.era() != barrier.era()
        || !stored.batches().equals(barrier.batches());
  }

  private boolean store(FeedCursors at) throws IOException {
    if (at.hasHole()) {
      learnPositions(at); // An archiver with other parts may have filled it.
    }
    if (last.ended() && at.gap() != null) {
      at.skipTo(
          new Departures(archive, name.className())
              .absentThroughMs(name.cluster(), last, at.group().getJoinedList()));
    }
    long number = lastBatch + 1;
    long nowNanos = System.nanoTime();
    Coverage coverage = coverage(at, number);
    // A try that failed may have made the file all the same.
    boolean isRepeat = triedBatch == number;
    triedBatch = number;
    boolean isStored = archive.append(name, number, batch, coverage);
    hasRival = !isStored && !isRepeat;
    latestChangeMs = batch.stream().mapToLong(Change::timeMs).max().orElse(latestChangeMs);
    batch.clear();
    batchBytes = 0;
    if (hasRival) {
      log.accept(name + ": another archiver has it, so this one stands by");
    }
    if (!isStored) {
      cursors = null;
      asked.clear();
      return false;
    }
    coverage.gaps().stream()
        .filter(gap -> gap.fromMs() > 0)
        .forEach(gap -> log.accept(name + ": " + gap.describe()));
    if (!coverage.gaps().isEmpty()) {
      nextListingNanos = nowNanos; // Readers hold changes back until the next barrier.
    }
    storedNanos = nowNanos;
    last = coverage;
    lastBatch = number;
    at.stored();
    return true;
  }

  private Coverage coverage(FeedCursors at, long number) {
    FeedCursors.Gap gap = at.gap();
    List<String> joined = at.group().getJoinedList();
    long sinceMs = last.coveredMs() == 0 ? at.group().getConfiguredMs() : last.coveredMs();
    long highestMs = Math.max(last.throughMs(), at.throughMs());
    Map<String, Coverage.Seat> seats = seats(at.group(), number);
    return new Coverage(
        System.currentTimeMillis(),
        highestMs,
        at.ended(),
        at.era(),
        List.copyOf(joined),
        gap == null
            ? List.of()
            : List.of(new Gap(name.cluster(), gap.fromMs(), gap.throughMs(), number)),
        seats.entrySet().stream()
            .filter(each -> each.getValue().batch() == number)
            .collect(Collectors.toMap(Map.Entry::getKey, _ -> sinceMs)),
        Map.of(at.group().getClassCount(), sinceMs),
        seats,
        run,
        at.positions(),
        highestMs - at.throughMs(),
        barrier,
        List.of(skew(at, sinceMs, number)));
  }

  private Skew skew(FeedCursors at, long sinceMs, long number) {
    LongSummaryStatistics times =
        LongStream.concat(
                LongStream.of(sinceMs, at.throughMs()), batch.stream().mapToLong(Change::timeMs))
            .summaryStatistics();
    // After an outage, the changes are older than the last batch.
    long now = System.nanoTime();
    long age = TimeUnit.MILLISECONDS.toNanos(at.group().getNowMs() - sinceMs);
    long fromNanos = now - Math.max(now - storedNanos, age);
    return new Skew(
        times.getMin(),
        times.getMax(),
        clocks.skewMsSince(fromNanos),
        clocks.hasWatchedSince(fromNanos, at.group().getJoinedList()),
        number);
  }

  /** A cluster may have joined and left since the last batch. */
  private Map<String, Coverage.Seat> seats(FeedPages group, long number) {
    int known =
        last.seats().values().stream()
            .mapToInt(Coverage.Seat::number)
            .max()
            .orElse(Integer.MAX_VALUE);
    var seats = new HashMap<String, Coverage.Seat>();
    for (int seat = 1; seat <= group.getSeatsCount(); seat++) {
      String cluster = group.getSeats(seat - 1);
      boolean joined = seat > known || group.getJoinedList().contains(cluster);
      seats.put(cluster, new Coverage.Seat(seat, joined ? number : 0));
    }
    return seats;
  }
}
