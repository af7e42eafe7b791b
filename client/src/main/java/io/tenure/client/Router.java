package io.tenure.client;

import io.tenure.client.port.ClientPorts;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Routes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses a host for each request. Routes only save a hop, since any host passes a call on. */
final class Router {
  private static final long REFRESH_GAP_NANOS = 200_000_000L;
  private static final long REFRESH_TIMEOUT_NANOS = 2_000_000_000L;
  private static final long SCOUTING_NANOS = 2_000_000_000L;
  private static final int SCOUTS = 8;

  private final ClientPorts ports;
  private final List<String> seeds;
  private final Consumer<Response> notices;
  private final Map<String, Link> links = new LinkedHashMap<>();
  private final Map<String, Routes.ClassRoutes> primaries = new HashMap<>();
  private List<Link> routed = List.of();
  private List<Link> known;
  private Link current;
  private boolean refreshing;
  private boolean closed;
  private boolean scouting;
  private long scoutedAt;

  Router(ClientPorts ports, List<String> seeds, Consumer<Response> notices) {
    this.ports = ports;
    this.seeds = seeds;
    this.notices = notices;
    known = seeds.stream().map(this::link).toList();
    current = known.get(ports.random().nextInt(known.size()));
  }

  /** The same host for as long as it serves. */
  Link any() {
    return trusted(current) ? current : another();
  }

  /** Moves on to another host, the likeliest to answer. */
  Link another() {
    int start = ports.random().nextInt(known.size());
    Link choice = other(start, this::trusted);
    if (choice == null) {
      choice = trusted(current) ? current : other(start, Link::healthy);
    }
    if (choice == null) {
      choice = current.healthy() ? current : known.get(start);
    }
    current = choice;
    return choice;
  }

  Link primary(ObjectName name) {
    Routes.ClassRoutes shards = primaries.get(name.className());
    if (shards != null && shards.getPrimariesCount() > 0) {
      int index = shards.getPrimaries(Ids.shard(Ids.hash(name.id()), shards.getPrimariesCount()));
      if (index >= 0 && index < routed.size() && routed.get(index).healthy()) {
        return routed.get(index);
      }
    }
    return any();
  }

  /** Asks for fresh routes, unless that was just done. */
  void refresh() {
    if (refreshing || closed) {
      return;
    }
    refreshing = true;
    // Not always the same host: one that is cut off from its cluster has only stale routes.
    another()
        .send(
            Request.newBuilder().setRoutes(Empty.getDefaultInstance()),
            REFRESH_TIMEOUT_NANOS,
            response -> {
              if (response.getRoutes().getHostsCount() > 0) {
                adopt(response.getRoutes());
              }
              ports.after(REFRESH_GAP_NANOS, () -> refreshing = false);
            });
  }

  void close() {
    closed = true;
    new ArrayList<>(links.values()).forEach(link -> link.close("the client was closed"));
  }

  /** Hosts fall silent by the rack. Before one is given up, this learns which others are alive. */
  private void scout() {
    if (scouting) {
      return;
    }
    scouting = true;
    scoutedAt = ports.nowNanos();
    ports.after(SCOUTING_NANOS, () -> scouting = false);
    int start = ports.random().nextInt(known.size());
    int count = Math.min(SCOUTS, known.size());
    for (int i = 0; i < count; i++) {
      known.get((start + i * known.size() / count) % known.size()).ping();
    }
  }

  private boolean trusted(Link link) {
    return link.healthy() && (!scouting || link.heardSince(scoutedAt));
  }

  private @Nullable Link other(int start, Predicate<Link> fit) {
    for (int i = 0; i < known.size(); i++) {
      Link candidate = known.get((start + i) % known.size());
      if (!candidate.equals(current) && fit.test(candidate)) {
        return candidate;
      }
    }
    return null;
  }

  private void adopt(Routes routes) {
    routed = routes.getHostsList().stream().map(this::link).toList();
    primaries.clear();
    routes.getClassesList().forEach(shards -> primaries.put(shards.getClassName(), shards));
    var listed = new LinkedHashSet<>(routed);
    seeds.forEach(seed -> listed.add(link(seed)));
    known = List.copyOf(listed);
    if (!listed.contains(current)) {
      current = known.get(0);
    }
    for (var all = links.values().iterator(); all.hasNext(); ) {
      Link link = all.next();
      if (!listed.contains(link) && link.idle()) {
        all.remove();
        link.close("it left the cluster");
      }
    }
  }

  private Link link(String address) {
    return links.computeIfAbsent(address, unused -> new Link(ports, address, notices, this::scout));
  }
}
