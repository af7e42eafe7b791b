package io.tenure.core.shard.replication;

import io.tenure.core.controller.Hosts;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.port.Coalesced;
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
import java.util.function.BiConsumer;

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

  final Ports ports;
  final Messenger messenger;
  final Views views;
  final Store store;
  final OwnSyncs syncs;
  final ShardLookahead lookahead = new ShardLookahead();

  /** All links write into it in turn. */
  final BatchWriter batch = new BatchWriter();

  private final Lookout lookout;
  private final Map<PeerKey, Link> links = new LinkedHashMap<>();
  private final List<Link> ready = new ArrayList<>();
  private final List<Link> holding = new ArrayList<>();
  private final Crowd crowd;
  private final Coalesced ticks;

  private final Pulse pulse;
  private boolean syncDue;
  private boolean flushDue;

  public Outbox(Ports ports, Messenger messenger, Views views, Store store, Lookout lookout) {
    this.ports = ports;
    this.messenger = messenger;
    this.views = views;
    this.store = store;
    pulse = new Pulse(ports.scheduler(), Pulse.PERIOD_NANOS, this::sendHeld);
    syncs = new OwnSyncs(ports.scheduler(), store, lookahead, pulse::request);
    crowd = new Crowd(ports.scheduler());
    ticks = new Coalesced(ports.scheduler(), TICK_NANOS, this::tick);

    this.lookout = lookout;
    messenger.on(ShardBatchAck.class, Messenger.Scope.CLUSTER, toLink(Link::acknowledge));
    messenger.on(StillSyncing.class, Messenger.Scope.CLUSTER, toLink(Link::hear));
    lookout.watchOwnDisk(store::stuckNanos);
  }

  Link link(ShardMember member, ShardId shard) {
    Hosts hosts = views.current().hosts();
    Roster.Host host = hosts.host(member.getHost());
    Address address = host == null ? null : Loops.address(hosts, host.peer(), shard);
    return links.computeIfAbsent(
        new PeerKey(
            member.getHost(), member.getIncarnation(), address == null ? 0 : address.loop()),
        _ -> new Link(this, member, address, lookout.timer(member)));
  }

  boolean isCrowded() {
    return crowd.isLarge(links.size());
  }

  /** Counts a change that may be patient, and says whether it should be. */
  boolean joinCrowd() {
    return crowd.join(links.size());
  }

  void sync(boolean patient) {
    if (patient) {
      pulse.request();
    } else {
      syncDue = true;
      flushSoon();
    }
  }

  /** Gives back what has not been needed for a while. */
  void tidy() {
    batch.trim();
    links.values().removeIf(Link::closeIfUnused);
  }

  void ready(Link link) {
    ready.add(link);
    flushSoon();
  }

  void holding(Link link) {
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
      ticks.request();
    }
    if (syncDue) {
      syncDue = false;
      syncs.begin();
    }
  }

  private <M> BiConsumer<Peer, M> toLink(BiConsumer<Link, M> handler) {
    return (from, message) -> {
      Link link = links.get(new PeerKey(from));
      if (link != null) {
        handler.accept(link, message);
      }
    };
  }

  private void tick() {

    for (Link link : links.values()) {
      if (link.busy()) {
        link.tick();
        ticks.request();
      }
    }
  }
}
