package io.tenure.core.shard.replication;

import io.tenure.core.controller.Hosts;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.Loops;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.health.Lookout;
import io.tenure.core.store.Store;
import io.tenure.core.view.Views;
import io.tenure.core.wire.ShardBatchAck;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.StillSyncing;
import io.tenure.core.work.Pulse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends what all of this host's primaries appended, and syncs it here at the same time. What is
 * patient goes at the next {@link Pulse}, or with an earlier batch or sync that it costs nothing to
 * join.
 */
public final class Outbox {
  private static final long TICK_NANOS = Duration.ofMillis(100).toNanos();

  /** After a pulse, this host's own sync waits so long to share one with its peers' batches. */
  private static final long SHARING_NANOS = Duration.ofMillis(1).toNanos();

  private record PeerKey(String host, long incarnation, int loop) {
    PeerKey(Peer peer) {
      this(peer.name(), peer.incarnation(), peer.address().loop());
    }
  }

  private final Ports ports;
  private final Messenger messenger;
  private final Views views;
  private final Store store;
  private final ShardLookahead lookahead = new ShardLookahead();
  private final Lookout lookout;
  private final Map<PeerKey, Link> links = new LinkedHashMap<>();
  private final List<Link> ready = new ArrayList<>();

  private final BatchWriter batch = new BatchWriter();
  private final List<Link> holding = new ArrayList<>();
  private final OwnSyncs syncs;
  private final Crowd crowd;
  private final Pulse pulse;
  private boolean syncDue;
  private boolean flushDue;
  private boolean ticking;

  public Outbox(Ports ports, Messenger messenger, Views views, Store store, Lookout lookout) {
    this.ports = ports;
    this.messenger = messenger;
    this.views = views;
    this.store = store;
    pulse = new Pulse(ports.scheduler(), Pulse.PERIOD_NANOS, this::sendHeld);
    syncs = new OwnSyncs(ports.scheduler(), store, lookahead, pulse::request);
    crowd = new Crowd(ports.scheduler());
    this.lookout = lookout;
    messenger.on(ShardBatchAck.class, Messenger.Scope.CLUSTER, this::acknowledge);
    messenger.on(StillSyncing.class, Messenger.Scope.CLUSTER, this::hear);
    lookout.watchOwnDisk(store::stuckNanos);
  }

  Link link(ShardMember member, ShardId shard) {
    Hosts hosts = views.current().hosts();
    Roster.Host host = hosts.host(member.getHost());
    Address address = host == null ? null : Loops.address(hosts, host.peer(), shard);
    return links.computeIfAbsent(
        new PeerKey(
            member.getHost(), member.getIncarnation(), address == null ? 0 : address.loop()),
        process -> {
          // A late answer to an earlier link, or to an earlier process here, must prove nothing.
          return new Link(
              member,
              address,
              ports.random().nextLong(1L << 62),
              new Link.Lateness(ports, views, process.host()),
              messenger,
              batch,
              lookahead,
              new Arrears(ports.scheduler()),
              lookout.timer(member),
              this::ready,
              this::holding);
        });
  }

  boolean isCrowded() {
    return crowd.isLarge(links.size());
  }

  /** Counts a change that may be patient, and says whether it should be. */
  boolean joinCrowd() {
    return crowd.join(links.size());
  }

  /** The primary has a part in the next sync. */
  void include(Primary primary) {
    syncs.add(primary);
  }

  void sync(boolean patient) {
    if (patient) {
      pulse.request();
    } else {
      syncDue = true;
      flushSoon();
    }
  }

  /** The store is about to sync anyway. */
  void shareSync() {
    syncs.begin();
  }

  /** Something waits for the sync that has been asked for to be sealed too. */
  void seal(boolean patient) {
    syncs.awaitSeal(patient);
  }

  /** A primary has a new entry, and has asked for a sync. */
  void owe(long work) {
    syncs.owe(work);
  }

  /** How long a further change would wait for this host's own disk. */
  long waitNanos() {
    return syncs.waitNanos();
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

  private void holding(Link link) {
    holding.add(link);
    pulse.request();
  }

  private void sendHeld() {
    holding.forEach(Link::releaseHeld);
    holding.clear();
    syncs.beginWithin(SHARING_NANOS);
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
    if (syncDue) {
      syncDue = false;
      syncs.begin();
    }
  }

  private void acknowledge(Peer from, ShardBatchAck ack) {
    Link link = links.get(new PeerKey(from));
    if (link != null) {
      link.acknowledge(ack);
    }
  }

  private void hear(Peer from, StillSyncing word) {
    Link link = links.get(new PeerKey(from));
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
