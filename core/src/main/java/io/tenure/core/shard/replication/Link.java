package io.tenure.core.shard.replication;

import io.tenure.core.port.Address;
import io.tenure.core.port.Prefetcher;
import io.tenure.core.port.Probe;
import io.tenure.core.shard.health.PeerTimer;
import io.tenure.core.wire.RunRemark;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardBatchAck;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.StillSyncing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Carries all shards' runs to one process, in batches that are repeated until acknowledged. Few
 * bytes are under way at once, so a slow peer's batches grow.
 */
final class Link {
  private static final int WINDOW = 3;

  /** More may be under way if all fit in one batch's bytes: a change then waits for no answer. */
  private static final int SMALL_WINDOW = 16;

  /**
   * And more still if all together are cheap to repeat. Where a sync takes a second, a few saves
   * would otherwise fill the window, and each of their three rounds would wait for a place in it.
   */
  private static final int CHEAP_WINDOW = 64;

  private static final int BATCH_BYTES = 1 << 20;

  /** A larger batch is more likely queued than lost, and repeating it would lengthen the queue. */
  private static final int CHEAP_BYTES = 16 << 10;

  private static final class Flight {
    final long id;
    final int bytes;
    final List<BackupProgress.Sent> runs;
    final Arrears.Lot lot;
    final PeerTimer.Sent timed;
    int ticks;
    boolean early;
    boolean sentAsOldest;

    /** The empty batch that was sent after this one, to learn whether the way is clear; or 0. */
    long chaser;

    Flight(
        long id, int bytes, List<BackupProgress.Sent> runs, Arrears.Lot lot, PeerTimer.Sent timed) {
      this.id = id;
      this.bytes = bytes;
      this.runs = runs;
      this.lot = lot;
      this.timed = timed;
    }
  }

  final Arrears arrears;

  private final Outbox outbox;
  private final ShardMember peer;
  private final @Nullable Address address;
  private final BatchWriter batch;
  private final PeerTimer timer;
  private final List<Flight> flights = new ArrayList<>(WINDOW);

  /** Made anew once it is empty: the collector charges for each store into an old array. */
  private Queue<BackupProgress> waiting = new ArrayDeque<>();

  /** Those with only patient news. They join any batch for which the peer must sync anyway. */
  private List<BackupProgress> held = new ArrayList<>();

  private long flightBytes;
  private long lastBatch;
  private int users;
  private boolean ready;

  /**
   * @param address null for a host that has left the roster, and will be replaced
   */
  Link(Outbox outbox, ShardMember peer, @Nullable Address address, PeerTimer timer) {
    this.outbox = outbox;
    this.peer = peer;
    this.address = address;
    this.timer = timer;
    batch = outbox.batch;
    arrears = new Arrears(outbox.ports.scheduler());
    // A late answer to an earlier link, or to an earlier process here, must prove nothing.
    lastBatch = outbox.ports.random().nextLong(1L << 62);
  }

  void retain() {
    users++;
  }

  /** The shard's calls go on without this peer, and will have ended before it answers. */
  void release(long shard) {
    if (busy()) {
      tellIfLate(flights.getFirst(), call -> call.shard() == shard);
    }
    users--;
  }

  /** Says whether no shard uses the link, which is then at an end. */
  boolean closeIfUnused() {
    if (users == 0) {
      timer.close();
    }
    return users == 0;
  }

  boolean busy() {
    return !flights.isEmpty();
  }

  /** For how long the peer has owed an answer, and come no nearer to giving it. */
  long stuckNanos() {
    return timer.stuckNanos();
  }

  /** Only the oldest batch counts: if that was lost, the peer's work on later ones is in vain. */
  void hear(StillSyncing word) {
    if (busy()
        && !flights.getFirst().early
        && word.getBatchesList().contains(flights.getFirst().id)) {
      timer.stillSyncing(word.getStuckNanos());
    }
  }

  void enqueue(BackupProgress backup) {
    waiting.add(backup);
    checkReady();
  }

  void hold(BackupProgress backup) {
    if (held.isEmpty()) {
      outbox.holding(this);
    }
    held.add(backup);
  }

  void releaseHeld() {
    if (!held.isEmpty()) {
      held.forEach(BackupProgress::hurry);
      held = new ArrayList<>(held.size());
    }
  }

  void flush() {
    int runs = waiting.size();
    while (!waiting.isEmpty() && hasRoom()) {
      sendBatch();
    }
    if (waiting.isEmpty()) {
      waiting = new ArrayDeque<>(runs);
    }
    ready = false;
  }

  void acknowledge(ShardBatchAck ack) {

    for (Flight flight : flights) {
      if (flight.id == ack.getId()) {
        answered(flight, ack);
        return;
      }
      if (flight.chaser == ack.getId()) {
        // It was overtaken, and so lost.
        transmit(flight);
      }
    }
  }

  private void answered(Flight flight, ShardBatchAck ack) {
    tellIfLate(flight, this::holdsUp);
    flight.early = false;
    int remarks = 0;
    outbox.lookahead.forAnswers(flight.runs);
    var due = new ArrayList<Primary>();
    for (int run = 0; run < flight.runs.size(); run++) {
      RunRemark remark =
          remarks < ack.getRemarksCount() && ack.getRemarks(remarks).getRun() == run
              ? ack.getRemarks(remarks++)
              : Backup.PLAIN;
      BackupProgress.Sent sent = flight.runs.get(run);
      if (remark.getVerdict() == RunRemark.Verdict.EARLY) {
        flight.early |= !sent.isVoid();
      } else if (sent.backup().acknowledge(ack.getId(), sent, remark)) {
        due.add(sent.backup().primary);
      }
    }
    Prefetcher.inGroups(due, outbox.lookahead::forAdvancing, Primary::advance);
    if (!flight.early) {
      timer.answered(flight.timed, flights.indexOf(flight) == 0, ack.getMarkingNanos());
      land(flight);
      arrears.clear(flight.lot);
    }
    if (busy() && flights.getFirst().early && !flights.getFirst().sentAsOldest) {
      transmit(flights.getFirst());
    }
    checkReady();
  }

  /** Repeats what is unanswered, less and less often. */
  void tick() {
    dropRetired();
    if (busy()) {
      tellIfLate(flights.getFirst(), this::holdsUp);
    }
    if (address != null) {
      outbox.messenger.noteSilence(address, ShardBatch.class, timer.stuckNanos());
    }
    for (Flight flight : flights) {
      int ticks = ++flight.ticks;
      if (ticks == 2 || ticks == 4 || ticks % 8 == 0) {
        repeat(flight);
      }
      if (ticks == 2 && flight.runs.stream().anyMatch(BackupProgress.Sent::waitsForDisk)) {
        // A question needs no sync, so in a batch of its own it is answered at once.
        flight.runs.forEach(BackupProgress.Sent::repeatOpenQuestion);
      }
    }
    checkReady();
  }

  private void tellIfLate(Flight flight, Predicate<Probe.Call> concerns) {
    long sinceNanos = flight.timed.atNanos();
    if (outbox.ports.scheduler().nowNanos() - sinceNanos >= Probe.LONG_NANOS) {
      var wait = new Probe.Wait(Probe.Awaited.REPLICA, peer.getHost(), sinceNanos, 0, concerns);
      outbox.ports.probe().waitedLong(wait);
    }
  }

  /** One batch holds up all the shards that the peer backs. */
  private boolean holdsUp(Probe.Call call) {
    ShardState shard = outbox.views.current().shard(call.shard());
    return shard != null
        && shard.getOpen().getMembersList().stream()
            .anyMatch(member -> member.getHost().equals(peer.getHost()));
  }

  private void dropRetired() {
    for (Flight flight : List.copyOf(flights)) {
      if (flight.runs.stream().allMatch(BackupProgress.Sent::isVoid)) {
        timer.dropped();
        land(flight);
        arrears.forgive(flight.lot.work());
      }
    }
  }

  private void land(Flight flight) {
    flights.remove(flight);
    flightBytes -= flight.bytes;
  }

  private void repeat(Flight flight) {
    if (flight.bytes <= CHEAP_BYTES) {
      transmit(flight);
    } else {
      if (flight.chaser == 0) {
        flight.chaser = ++lastBatch;
      }
      batch.begin(flight.chaser, peer.getIncarnation());
      send();
    }
  }

  private void sendBatch() {
    batch.begin(++lastBatch, peer.getIncarnation());
    var runs = new ArrayList<BackupProgress.Sent>(waiting.size());
    long work = 0;
    boolean syncs = false;
    while (batch.size() < BATCH_BYTES && !waiting.isEmpty()) {
      BackupProgress backup = waiting.remove();
      if (!backup.retired) {
        BackupProgress.Sent sent = backup.write(batch, BATCH_BYTES);
        runs.add(sent);
        work += sent.work();
        syncs |= sent.syncs();
        if (sent.waitsForDisk()) {
          releaseHeld();
        }
      }
    }
    if (!runs.isEmpty()) {
      flightBytes += batch.size();
      var flight =
          new Flight(
              lastBatch, batch.size(), runs, arrears.begin(work), timer.sent(flightBytes, syncs));
      flights.add(flight);
      send(flight);
    }
  }

  private void transmit(Flight flight) {
    batch.begin(flight.id, peer.getIncarnation());
    flight.runs.forEach(sent -> sent.backup().writeAgain(batch, sent));
    send(flight);
  }

  private void send(Flight flight) {
    flight.chaser = 0;
    flight.sentAsOldest = flights.indexOf(flight) == 0;
    send();
  }

  private void send() {
    if (address != null) {
      outbox.messenger.sendFlat(address, batch.array(), 0, batch.size());
    }
  }

  private boolean hasRoom() {
    if (flightBytes <= CHEAP_BYTES) {
      return flights.size() < CHEAP_WINDOW;
    }
    return flights.size() < (flightBytes < BATCH_BYTES ? SMALL_WINDOW : WINDOW);
  }

  private void checkReady() {
    if (!ready && !waiting.isEmpty() && hasRoom()) {
      ready = true;
      outbox.ready(this);
    }
  }
}
