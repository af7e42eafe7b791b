package io.tenure.core.gossip;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.Message;
import io.tenure.core.controller.Hosts;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Side;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.PathProbe;
import io.tenure.core.wire.RelayedPacket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends messages through a neighbour, a host of this cluster, to a peer that answers the neighbour
 * and not this host. So a lost route stops neither a shard nor the controller's work with other
 * clusters.
 *
 * <p>It covers all that goes to other clusters, and all that concerns shards. The controller and
 * the judge of health keep to their own links, since they must know who reaches whom.
 */
public final class Bypasses implements Messenger.Paths {
  private static final Logger LOG = LoggerFactory.getLogger(Bypasses.class);
  private static final long PROBE_NANOS = SECONDS.toNanos(1);

  /** Two of these open a bypass, well before a silent replica counts as stuck. */
  private static final long STEP_NANOS = PROBE_NANOS / 2;

  /** For other clusters' hosts, which may never be called again. */
  private static final long KEPT_UNUSED_NANOS = SECONDS.toNanos(60);

  /** The way to a peer that is in doubt or bypassed. */
  private static final class Route {
    @Nullable Address via;
    long usedNanos;
    boolean provedDirect;
  }

  private final Ports ports;
  private final Messenger messenger;
  private final Supplier<Hosts> roster;
  private final BiPredicate<Roster.Host, List<Roster.Host>> mayCarry;
  private final Predicate<Roster.Host> isSick;
  private final Map<Address, Route> underReview = new HashMap<>();
  private final Map<Address, Roster.Host> neighbours = new HashMap<>();
  private @Nullable Hosts neighboursOf;

  /** For a thread that sends no states. */
  public Bypasses(Ports ports, Messenger messenger, Supplier<Hosts> roster) {
    this(ports, messenger, roster, (_, _) -> true, _ -> false);
  }

  /**
   * @param mayCarry whether a host may see what a route carries, given its ends in this cluster
   * @param isSick whether a host is to be used only if no other answers
   */
  public Bypasses(
      Ports ports,
      Messenger messenger,
      Supplier<Hosts> roster,
      BiPredicate<Roster.Host, List<Roster.Host>> mayCarry,
      Predicate<Roster.Host> isSick) {
    this.isSick = isSick;
    this.mayCarry = mayCarry;
    this.ports = ports;
    this.messenger = messenger;
    this.roster = roster;
  }

  public static void answerProbes(Messenger messenger) {
    messenger.serve(PathProbe.class, Messenger.Scope.GROUP, (_, probe) -> Async.of(probe));
  }

  @Override
  public @Nullable Address via(Address to, Class<? extends Message> type) {
    Route route = underReview.isEmpty() ? null : underReview.get(to);
    if (route == null || route.via == null || !covers(to, type) || !isAllowed(route.via, to)) {
      return null;
    }
    ports.probe().count("call_bypassed");
    route.usedNanos = now();
    return route.via;
  }

  @Override
  public void unanswered(Address to, Class<? extends Message> type) {
    if (covers(to, type)) {
      var _ = doubt(to);
    }
  }

  /** A batch's acknowledgement goes back the same way, and need not wait for a second review. */
  @Override
  public void cameThrough(Address from, Address via) {
    if (neighbour(from) != null && isAllowed(via, from)) {
      Route route = doubt(from);
      if (route.via == null && !route.provedDirect) {
        note(from, route, via);
      }
    }
  }

  private boolean covers(Address to, Class<? extends Message> type) {
    if (type == PathProbe.class
        || type == RelayedPacket.class
        || to.equals(ports.self().address())) {
      return false;
    }
    Roster.Host own = neighbour(to);
    return own == null || (own.up() && Side.handling(type) == Side.SHARDS);
  }

  private boolean isAllowed(Address via, Address to) {
    Roster.Host third = neighbour(via);
    return third != null && mayCarry.test(third, endsInCluster(to));
  }

  private List<Roster.Host> endsInCluster(Address to) {
    return Stream.of(to, ports.self().address())
        .map(this::neighbour)
        .filter(Objects::nonNull)
        .toList();
  }

  private Roster.@Nullable Host neighbour(Address address) {
    if (!roster.get().equals(neighboursOf)) {
      neighboursOf = roster.get();
      neighbours.clear();
      neighboursOf.hosts().forEach(host -> neighbours.put(host.peer().address(), host));
    }
    return neighbours.get(address);
  }

  private Route doubt(Address to) {
    Route route = underReview.get(to);
    if (route == null) {
      route = new Route();
      underReview.put(to, route);
      review(to, route);
    }
    return route;
  }

  /** Most peers that are late have a sound route, so no neighbour is troubled at first. */
  private void review(Address to, Route route) {
    probe(to, null, STEP_NANOS)
        .whenDone(
            _ -> {
              route.via = null;
              route.provedDirect = true;
              ports.scheduler().after(STEP_NANOS, () -> underReview.remove(to));
            },
            _ -> compareWays(to, route));
  }

  /** Tries all ways at once, as a peer that is merely slow or busy is so by any. */
  private void compareWays(Address to, Route route) {
    List<Address> ways =
        Stream.concat(drawWays(to, route, isSick.negate()), drawWays(to, route, isSick)).toList();
    if (ways.isEmpty()) {
      underReview.remove(to);
      return;
    }
    Async<PathProbe> direct = probe(to, null, PROBE_NANOS + STEP_NANOS);
    List<Async<Address>> around =
        ways.stream().map(via -> probe(to, via, PROBE_NANOS).map(_ -> via)).toList();
    Runnable choose =
        () -> {
          Optional<Address> way =
              around.stream().filter(Async::succeeded).map(Async::now).findFirst();
          note(to, route, direct.succeeded() ? null : way.orElse(null));
          reviewAgain(to, route);
        };
    Async.first(1, around)
        .always(() -> ports.scheduler().after(STEP_NANOS + messenger.allowanceNanos(), choose));
  }

  private void note(Address to, Route route, @Nullable Address via) {
    if (route.via == null && via != null) {
      LOG.warn("{} answers only through {}; check this host's network", to, via);
      route.usedNanos = now();
      doubtRackOf(to);
    }
    route.via = via;
  }

  /** Or each would be found only by a call that waits, whenever a shard moves there. */
  private void doubtRackOf(Address bypassed) {
    Roster.Host lost = neighbour(bypassed);
    for (Roster.Host host : roster.get().hosts()) {
      if (lost != null && host.up() && host.rack().equals(lost.rack())) {
        var _ = doubt(host.peer().address());
      }
    }
  }

  private void reviewAgain(Address to, Route route) {
    boolean wanted = neighbour(to) != null || now() - route.usedNanos < KEPT_UNUSED_NANOS;
    if (route.via != null && wanted) {
      review(to, route);
    } else {
      underReview.remove(to);
    }
  }

  /**
   * The present one, and then a host of a third rack, of the peer's and of this host's. They are in
   * that order since a rack's hosts may share the route that was lost.
   */
  private Stream<Address> drawWays(Address to, Route route, Predicate<Roster.Host> kind) {
    List<Roster.Host> ends = endsInCluster(to);
    List<String> racks = ends.stream().map(Roster.Host::rack).toList();
    var byPreference = new TreeMap<Integer, List<Address>>();
    for (Roster.Host host : roster.get().hosts()) {
      Address via = host.peer().address();
      if (host.up() && !ends.contains(host) && kind.test(host) && mayCarry.test(host, ends)) {
        int place = via.equals(route.via) ? Integer.MIN_VALUE : racks.indexOf(host.rack());
        byPreference.computeIfAbsent(place, _ -> new ArrayList<>()).add(via);
      }
    }
    return byPreference.values().stream()
        .map(ways -> ways.get(ports.random().nextInt(ways.size())));
  }

  private Async<PathProbe> probe(Address to, @Nullable Address via, long timeoutNanos) {
    return messenger.call(to, via, PathProbe.getDefaultInstance(), PathProbe.class, timeoutNanos);
  }

  private long now() {
    return ports.scheduler().nowNanos();
  }
}
