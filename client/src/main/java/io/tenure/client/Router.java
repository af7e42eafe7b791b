package io.tenure.client;

import io.tenure.client.port.ClientPorts;
import io.tenure.protocol.Ids;
import io.tenure.protocol.RouteChanges;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Routes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Chooses a host for each request. Routes only save a hop, since any host passes a call on. */
final class Router {
  private static final long REFRESH_GAP_NANOS = 200_000_000L;
  private static final long REFRESH_TIMEOUT_NANOS = 2_000_000_000L;
  private static final long SCOUTING_NANOS = 2_000_000_000L;
  private static final int SCOUTS = 8;

  /** Hosts that push routes, in different racks, so that a silent rack leaves some. */
  private static final int WATCHED = 3;

  /** An older table is taken only after this, for a cluster that was recovered from an old disk. */
  private static final long STALE_ROUTES_NANOS = 2_000_000_000L;

  private static final long HANG_UP_NANOS = 2_000_000_000L;

  /** By then a host that was silent is no longer in the routes. */
  private static final long RELIEVED_NANOS = 5_000_000_000L;

  private record Pause(ObjectName name, @Nullable Link primary, Runnable moved) {}

  private final ClientPorts ports;
  private final List<String> seeds;
  private final Home home;
  private final Probes probes = new Probes();
  private final Consumer<Response> notices;
  private final Map<String, Link> links = new LinkedHashMap<>();
  private final Map<String, Routes.ClassRoutes> primaries = new HashMap<>();
  private List<Link> routed = List.of();
  private final List<Link> watched = new ArrayList<>();
  private final Map<Link, Integer> racks = new LinkedHashMap<>();
  private final Circle circle;
  private Set<Link> leading = Set.of();
  private final Set<Link> relieved = new HashSet<>();

  /** By address, the last table that a watched host sent, to which its changes apply. */
  private final Map<String, Routes> lastTold = new HashMap<>();

  private final Set<Pause> pauses = new LinkedHashSet<>();
  private long position;
  private long adoptedAt;
  private List<Link> known;
  private Link current;
  private boolean refreshing;
  private boolean closed;
  private boolean scouting;
  private boolean hangingUp;
  private long scoutedAt;

  Router(ClientPorts ports, Options options, Consumer<Response> notices) {
    this.ports = ports;
    circle = new Circle(ports);
    seeds = options.hosts();
    this.notices = notices;
    home = new Home(options, ports.usesTls());
    known = seeds.stream().map(this::link).toList();
    current = known.get(ports.random().nextInt(known.size()));
    // Their answers decide which cluster is meant.
    known.forEach(Link::ping);
  }

  /** The same host for as long as it serves. */
  Link any() {
    return circle.has(current) && trusted(current) ? current : another();
  }

  /** Moves on to another host, the likeliest to answer. */
  Link another() {
    int start = ports.random().nextInt(known.size());
    Link choice = other(start, link -> circle.has(link) && trusted(link));
    if (choice == null) {
      choice = trusted(current) ? current : other(start, this::trusted);
    }
    if (choice == null) {
      choice = other(start, Link::healthy);
    }
    if (choice == null) {
      choice = current.healthy() ? current : known.get(start);
    }
    current = choice;
    return choice;
  }

  /** Until there are routes, the other addresses of the seeds' names are the only other hosts. */
  void tryNextAddresses() {
    if (routed.isEmpty()) {
      known.forEach(Link::tryNextAddress);
    }
  }

  Link primary(ObjectName name) {
    Link primary = routed(name);
    return primary != null && circle.has(primary) && primary.healthy() ? primary : any();
  }

  /** The object's primary as the routes have it, whether or not it answers. */
  @Nullable Link routed(ObjectName name) {
    Routes.ClassRoutes shards = primaries.get(name.className());
    if (shards == null || shards.getPrimariesCount() == 0) {
      return null;
    }
    int index = shards.getPrimaries(Ids.shard(Ids.hash(name.id()), shards.getPrimariesCount()));
    return index >= 0 && index < routed.size() ? routed.get(index) : null;
  }

  /**
   * Whether the host has just lost all its shards. Its cluster does that to a silent host long
   * before it drops it from the routes, and before this client could tell.
   */
  boolean isRelieved(Link link) {
    return relieved.contains(link);
  }

  /** Runs one of the two: as soon as the object has another primary, or after the delay. */
  void awaitMove(
      ObjectName name, @Nullable Link primary, long delayNanos, Runnable moved, Runnable expired) {
    var pause = new Pause(name, primary, moved);
    pauses.add(pause);
    ports.after(
        delayNanos,
        () -> {
          if (pauses.remove(pause)) {
            expired.run();
          }
        });
    endIfMoved(pause);
  }

  private void endIfMoved(Pause pause) {
    Link now = routed(pause.name());
    if (now != null && !now.equals(pause.primary()) && pauses.remove(pause)) {
      ports.after(0, pause.moved());
    }
  }

  Home home() {
    return home;
  }

  long position() {
    return position;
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
              offer(response.getRoutes());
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
    return link.healthy() && !isRelieved(link) && (!scouting || link.heardSince(scoutedAt));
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

  private void notice(String address, Response notice) {
    if (!notice.hasRoutes()) {
      notices.accept(notice);
      return;
    }
    Routes routes = notice.getRoutes();
    if (routes.hasChanges()) {
      Routes last = lastTold.remove(address);
      routes = last == null ? null : RouteChanges.apply(last, routes);
    }
    if (routes == null) {
      link(address).watchRoutes();
    } else {
      lastTold.put(address, routes);
      offer(routes);
    }
  }

  private void offer(Routes routes) {
    boolean older = routes.getPosition() < position;
    if (routes.getHostsCount() == 0
        || closed
        || (older && ports.nowNanos() - adoptedAt < STALE_ROUTES_NANOS)) {
      return;
    }
    List<Link> before = routed;
    boolean later = position != 0 && routes.getPosition() > position;
    position = routes.getPosition();
    adoptedAt = ports.nowNanos();
    adopt(routes);
    var up = new HashSet<>(routed);
    for (Link link : before) {
      if (later && !up.contains(link)) {
        link.close("its cluster says that it is down");
      } else {
        link.dropOvertaken();
      }
    }
    List.copyOf(pauses).forEach(this::endIfMoved);
    keepWatching();
    lastTold
        .keySet()
        .removeIf(address -> !links.containsKey(address) || !links.get(address).watching());
  }

  private void keepWatching() {
    watched.removeIf(link -> !link.watching() || !routed.contains(link) || !circle.has(link));
    if (watched.size() == WATCHED) {
      return;
    }
    var shuffled = new ArrayList<>(routed);
    var rackMates = new ArrayList<Link>();
    while (watched.size() < WATCHED && !shuffled.isEmpty()) {
      Link link = shuffled.remove(ports.random().nextInt(shuffled.size()));
      if (watched.contains(link) || !circle.has(link) || !link.healthy()) {
        continue;
      }
      if (watched.stream().anyMatch(other -> Objects.equals(racks.get(other), racks.get(link)))) {
        rackMates.add(link);
      } else {
        watch(link);
      }
    }
    rackMates.stream().limit(WATCHED - watched.size()).forEach(this::watch);
  }

  private void watch(Link link) {
    watched.add(link);
    link.watchRoutes();
  }

  private void adopt(Routes routes) {
    routed = routes.getHostsList().stream().map(this::link).toList();
    racks.clear();
    for (int at = 0; at < Math.min(routed.size(), routes.getRacksCount()); at++) {
      racks.put(routed.get(at), routes.getRacks(at));
    }
    circle.follow(routes.getMostHosts(), racks);
    hangUpSoon();
    primaries.clear();
    routes.getClassesList().forEach(shards -> primaries.put(shards.getClassName(), shards));
    noteRelieved();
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

  private void noteRelieved() {
    var leads = new BitSet();
    for (Routes.ClassRoutes shards : primaries.values()) {
      for (int shard = 0; shard < shards.getPrimariesCount(); shard++) {
        if (shards.getPrimaries(shard) >= 0 && shards.getPrimaries(shard) < routed.size()) {
          leads.set(shards.getPrimaries(shard));
        }
      }
    }
    Set<Link> before = leading;
    leading = leads.stream().mapToObj(routed::get).collect(Collectors.toSet());
    relieved.removeAll(leading);
    for (Link link : routed) {
      if (before.contains(link) && !leading.contains(link) && relieved.add(link)) {
        ports.after(RELIEVED_NANOS, () -> relieved.remove(link));
      }
    }
  }

  /** On all but the circle, the seeds too, for as long as there is one. */
  private void hangUpSoon() {
    if (hangingUp || closed || !circle.isLimited()) {
      return;
    }
    hangingUp = true;
    ports.after(
        HANG_UP_NANOS,
        () -> {
          hangingUp = false;
          links.values().stream()
              .filter(link -> !circle.has(link) && !link.equals(current) && link.idle())
              .toList()
              .forEach(Link::rest);
          keepWatching();
          hangUpSoon();
        });
  }

  private Link link(String address) {
    return links.computeIfAbsent(
        address,
        unused ->
            new Link(ports, home, probes, address, notice -> notice(address, notice), this::scout));
  }
}
