package io.tenure.core.shard.replication;

import io.tenure.core.port.Address;
import io.tenure.core.port.Prefetcher;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.health.PeerTimer;
import io.tenure.core.wire.RunRemark;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardBatchAck;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.ShardRun;
import io.tenure.core.wire.StillSyncing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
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
        ShardBatch batch, List<BackupProgress.Sent> runs, Arrears.Lot lot, PeerTimer.Sent timed) {
      id = batch.getId();
      bytes = batch.getSerializedSize();
      this.runs = runs;
      this.lot = lot;
      this.timed = timed;
    }
  }

  private final ShardMember peer;
  private final @Nullable Address address;
  private final Messenger messenger;
  private final ShardLookahead lookahead;
  private final Arrears arrears;
  private final PeerTimer timer;
  private final Consumer<Link> onReady;
  private final Queue<BackupProgress> waiting = new ArrayDeque<>();
  private final List<Flight> flights = new ArrayList<>(WINDOW);
  private long flightBytes;
  private long lastBatch;
  private int users;
  private boolean ready;

  /**
   * @param address null for a host that has left the roster, and will be replaced
   * @param lastBatch far from the id of any batch that the peer may yet answer
   */
  Link(
      ShardMember peer,
      @Nullable Address address,
      long lastBatch,
      Messenger messenger,
      ShardLookahead lookahead,
      Arrears arrears,
      PeerTimer timer,
      Consumer<Link> onReady) {
    this.peer = peer;
    this.address = address;
    this.lastBatch = lastBatch;
    this.messenger = messenger;
    this.lookahead = lookahead;
    this.arrears = arrears;
    this.timer = timer;
    this.onReady = onReady;
  }

  Arrears arrears() {
    return arrears;
  }

  void retain() {
    users++;
  }

  void release() {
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

  void flush() {
    while (!waiting.isEmpty() && hasRoom()) {
      sendBatch();
    }
    ready = false;
  }

  void acknowledge(ShardBatchAck ack) {
    Flight flight = find(ack.getId());
    if (flight == null) {
      repeatOvertaken(ack.getId());
      return;
    }
    flight.early = false;
    int remarks = 0;
    var answered = new ArrayList<Primary>(flight.runs.size());
    for (int run = 0; run < flight.runs.size(); run++) {
      RunRemark remark =
          remarks < ack.getRemarksCount() && ack.getRemarks(remarks).getRun() == run
              ? ack.getRemarks(remarks++)
              : RunRemark.getDefaultInstance();
      BackupProgress.Sent sent = flight.runs.get(run);
      if (remark.getVerdict() == RunRemark.Verdict.EARLY) {
        flight.early |= !sent.isVoid();
      } else {
        sent.backup().acknowledge(ack.getId(), sent, remark);
        answered.add(sent.backup().primary);
      }
    }
    Prefetcher.inGroups(answered, lookahead::forAdvancing, Primary::advance);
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
    } else if (address != null) {
      if (flight.chaser == 0) {
        flight.chaser = ++lastBatch;
      }
      messenger.send(address, batch(flight.chaser).build());
    }
  }

  private void repeatOvertaken(long id) {
    for (Flight flight : flights) {
      if (flight.chaser == id) {
        transmit(flight);
      }
    }
  }

  private ShardBatch.Builder batch(long id) {
    return ShardBatch.newBuilder().setId(id).setToIncarnation(peer.getIncarnation());
  }

  private void sendBatch() {
    ShardBatch.Builder batch = batch(++lastBatch);
    var runs = new ArrayList<BackupProgress.Sent>(waiting.size());
    int room = BATCH_BYTES;
    long work = 0;
    while (room > 0 && !waiting.isEmpty()) {
      BackupProgress backup = waiting.remove();
      if (!backup.retired()) {
        ShardRun.Builder builder = ShardRun.newBuilder();
        BackupProgress.Sent sent = backup.write(builder, room);
        runs.add(sent);
        work += sent.work();
        ShardRun run = builder.build();
        batch.addRuns(run);
        room -= run.getSerializedSize();
      }
    }
    if (!runs.isEmpty()) {
      ShardBatch whole = batch.build();
      flightBytes += whole.getSerializedSize();
      boolean syncs = runs.stream().anyMatch(BackupProgress.Sent::syncs);
      var flight = new Flight(whole, runs, arrears.begin(work), timer.sent(flightBytes, syncs));
      flights.add(flight);
      transmit(flight, whole);
    }
  }

  private void transmit(Flight flight) {
    ShardBatch.Builder again = batch(flight.id);
    flight.runs.forEach(sent -> again.addRuns(sent.backup().writeAgain(sent)));
    transmit(flight, again.build());
  }

  private void transmit(Flight flight, ShardBatch batch) {
    flight.chaser = 0;
    flight.sentAsOldest = flights.indexOf(flight) == 0;
    if (address != null) {
      messenger.send(address, batch);
    }
  }

  private @Nullable Flight find(long id) {
    for (Flight flight : flights) {
      if (flight.id == id) {
        return flight;
      }
    }
    return null;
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
      onReady.accept(this);
    }
  }
}
