package io.tenure.core.shard.replication;

import io.tenure.core.controller.Roster;
import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Prefetcher;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.health.Lookout;
import io.tenure.core.store.Store;
import io.tenure.core.view.Views;
import io.tenure.core.wire.ShardBatchAck;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.StillSyncing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Sends what all of this host's primaries appended, and syncs it here at the same time. Its one
 * timer runs only while something is unanswered.
 */
public final class Outbox {
  private static final long TICK_NANOS = Duration.ofMillis(100).toNanos();

  /** A seal that nobody waits for is put off for so long, as any later sync makes it needless. */
  private static final long LATE_SEAL_NANOS = Duration.ofMillis(10).toNanos();

  private record PeerKey(String host, long incarnation) {}

  private final Ports ports;
  private final Messenger messenger;
  private final Views views;
  private final Store store;
  private final ShardLookahead lookahead = new ShardLookahead();
  private final Lookout lookout;
  private final Map<PeerKey, Link> links = new LinkedHashMap<>();
  private final List<Link> ready = new ArrayList<>();

  private final BatchWriter batch = new BatchWriter();
  private final Arrears ownArrears;
  private final Coalesced lateSeal;
  private List<Primary> unsynced = new ArrayList<>();
  private boolean sealAwaited;
  private long unsyncedWork;
  private boolean flushDue;
  private boolean ticking;

  public Outbox(Ports ports, Messenger messenger, Views views, Store store, Lookout lookout) {
    this.ports = ports;
    this.messenger = messenger;
    this.views = views;
    this.store = store;

    ownArrears = new Arrears(ports.scheduler());
    lateSeal = new Coalesced(ports.scheduler(), LATE_SEAL_NANOS, () -> store.seal(() -> {}));
    this.lookout = lookout;
    messenger.on(ShardBatchAck.class, Messenger.Scope.CLUSTER, this::acknowledge);
    messenger.on(StillSyncing.class, Messenger.Scope.CLUSTER, this::hear);
    lookout.watchOwnDisk(store::stuckNanos);
  }

  Link link(ShardMember member) {
    return links.computeIfAbsent(
        new PeerKey(member.getHost(), member.getIncarnation()),
        process -> {
          Roster.Host host = views.current().hosts().host(process.host());
          // A late answer to an earlier link, or to an earlier process here, must prove nothing.
          return new Link(
              member,
              host == null ? null : host.peer().address(),
              ports.random().nextLong(1L << 62),
              messenger,
              batch,
              lookahead,
              new Arrears(ports.scheduler()),
              lookout.timer(member),
              this::ready);
        });
  }

  void sync(Primary primary) {
    unsynced.add(primary);
    flushSoon();
  }

  /** Something waits for the sync that has been asked for to be sealed too. */
  void seal() {
    sealAwaited = true;
  }

  /** A primary has a new entry, and has asked for a sync. */
  void owe(long work) {
    unsyncedWork += work;
    ownArrears.owe(work);
  }

  /** How long a further change would wait for this host's own disk. */
  long waitNanos() {
    return ownArrears.waitNanos();
  }

  /** For how long this host's own disk has been over one write. */
  long stuckNanos() {
    return store.stuckNanos();
  }

  /** Gives back what has not been needed for a while. */
  void tidy() {
    batch.trim();
    links.values().removeIf(Link::closeIfUnused);
  }

  private void ready(Link link) {
    ready.add(link);
    flushSoon();
  }

  private void flushSoon() {
    if (!flushDue) {
      flushDue = true;
      ports.scheduler().soon(this::flush);
    }
  }

  private void flush() {
    flushDue = false;
    if (!ready.isEmpty()) {
      ready.forEach(Link::flush);
      ready.clear();
      tickSoon();
    }
    if (!unsynced.isEmpty()) {
      var marks = new ArrayList<Primary.SyncMark>(unsynced.size());
      unsynced.forEach(primary -> marks.add(primary.mark()));
      unsynced = new ArrayList<>(marks.size());
      Arrears.Lot lot = ownArrears.begin(unsyncedWork);
      unsyncedWork = 0;
      boolean seals = sealAwaited;
      sealAwaited = false;
      Runnable synced =
          () -> {
            ownArrears.clear(lot);
            advance(marks, Primary.SyncMark::synced);
            if (!seals) {
              lateSeal.request();
            }
          };
      if (seals) {
        store.syncSealed(synced, () -> advance(marks, Primary.SyncMark::sealed));
      } else {
        store.sync(synced);
      }
    }
  }

  private void advance(List<Primary.SyncMark> marks, Predicate<Primary.SyncMark> step) {
    lookahead.forMarks(marks);
    var due = new ArrayList<Primary>();
    for (Primary.SyncMark mark : marks) {
      if (step.test(mark)) {
        due.add(mark.primary());
      }
    }
    Prefetcher.inGroups(due, lookahead::forAdvancing, Primary::advance);
  }

  private void acknowledge(Peer from, ShardBatchAck ack) {
    Link link = links.get(new PeerKey(from.name(), from.incarnation()));
    if (link != null) {
      link.acknowledge(ack);
    }
  }

  private void hear(Peer from, StillSyncing word) {
    Link link = links.get(new PeerKey(from.name(), from.incarnation()));
    if (link != null) {
      link.hear(word);
    }
  }

  private void tickSoon() {
    if (!ticking) {
      ticking = true;
      ports.scheduler().after(TICK_NANOS, this::tick);
    }
  }

  private void tick() {
    ticking = false;
    for (Link link : links.values()) {
      if (link.busy()) {
        link.tick();
        tickSoon();
      }
    }
  }
}
