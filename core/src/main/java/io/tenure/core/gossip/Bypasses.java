package io.tenure.core.gossip;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.Message;
import io.tenure.core.controller.Hosts;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.ForwardedCall;
import io.tenure.core.wire.PathProbe;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends calls through a neighbour, a host of this cluster, to a peer that answers the neighbour and
 * not this host. So one host's lost route does not cut off the shards or the controller that it
 * leads.
 *
 * <p>It covers calls to other clusters, and those that are passed on to a primary. Replication and
 * the controller keep to their own links, since their silence is how a sick host is found.
 */
public final class Bypasses implements Messenger.Paths {
  private static final Logger LOG = LoggerFactory.getLogger(Bypasses.class);
  private static final long PROBE_NANOS = SECONDS.toNanos(1);
  private static final long KEPT_UNUSED_NANOS = SECONDS.toNanos(60);

  private static final class Bypass {
    final Address via;
    long usedNanos;

    Bypass(Address via, long usedNanos) {
      this.via = via;
      this.usedNanos = usedNanos;
    }
  }

  private final Ports ports;
  private final Messenger messenger;
  private final Supplier<Hosts> roster;
  private final Map<Address, Bypass> bypasses = new HashMap<>();
  private final Set<Address> underReview = new HashSet<>();
  private final Map<Address, Roster.Host> neighbours = new HashMap<>();
  private @Nullable Hosts neighboursOf;
  private long neighboursTried;

  public Bypasses(Ports ports, Messenger messenger, Supplier<Hosts> roster) {
    this.ports = ports;
    this.messenger = messenger;
    this.roster = roster;
  }

  public static void answerProbes(Messenger messenger) {
    messenger.serve(PathProbe.class, Messenger.Scope.GROUP, (_, probe) -> Async.of(probe));
  }

  @Override
  public @Nullable Address via(Address to, Message request) {
    Bypass bypass = bypasses.isEmpty() ? null : bypasses.get(to);
    if (bypass == null || !covers(to, request.getClass())) {
      return null;
    }
    ports.probe().count("call_bypassed");
    bypass.usedNanos = now();
    return bypass.via;
  }

  @Override
  public void unanswered(Address to, Class<? extends Message> request) {
    if (covers(to, request) && underReview.add(to)) {
      review(to, nextNeighbour(to));
    }
  }

  private boolean covers(Address to, Class<? extends Message> request) {
    if (!roster.get().equals(neighboursOf)) {
      neighboursOf = roster.get();
      neighbours.clear();
      neighboursOf.hosts().forEach(host -> neighbours.put(host.peer().address(), host));
    }
    Roster.Host own = neighbours.get(to);
    return request != PathProbe.class
        && (own == null
            || (own.up() && (request == ClusterRequest.class || request == ForwardedCall.class)));
  }

  /** Tries both ways at once, as a peer that is merely slow or busy is so by either. */
  private void review(Address to, @Nullable Address via) {
    if (via == null) {
      underReview.remove(to);
      return;
    }
    long began = now();
    Async<Boolean> direct = answers(to, null);
    Async<Boolean> around = answers(to, via);
    Async.all(List.of(direct, around))
        .always(
            () -> {
              boolean needed = around.now() && !direct.now();
              note(to, needed ? via : null);
              ports
                  .scheduler()
                  .after(Math.max(0, began + PROBE_NANOS - now()), () -> reviewAgain(to));
            });
  }

  private void note(Address to, @Nullable Address via) {
    if (via == null) {
      bypasses.remove(to);
    } else if (bypasses.putIfAbsent(to, new Bypass(via, now())) == null) {
      LOG.warn("{} answers only through {}; check this host's network", to, via);
    }
  }

  private void reviewAgain(Address to) {
    Bypass bypass = bypasses.get(to);
    if (bypass != null && now() - bypass.usedNanos < KEPT_UNUSED_NANOS) {
      review(to, bypass.via);
    } else {
      bypasses.remove(to);
      underReview.remove(to);
    }
  }

  private Async<Boolean> answers(Address to, @Nullable Address via) {
    return messenger
        .call(to, via, PathProbe.getDefaultInstance(), PathProbe.class, PROBE_NANOS)
        .handle(_ -> Async.of(true), _ -> Async.of(false));
  }

  /** Each in turn, and other racks first, as a rack's hosts may share the route that was lost. */
  private @Nullable Address nextNeighbour(Address to) {
    Address self = ports.self().address();
    Roster.Host own = neighbours.get(self);
    List<Roster.Host> up =
        roster.get().hosts().stream()
            .filter(host -> host.up() && !List.of(self, to).contains(host.peer().address()))
            .toList();
    List<Roster.Host> apart =
        up.stream().filter(host -> own == null || !host.rack().equals(own.rack())).toList();
    List<Roster.Host> choice = apart.isEmpty() ? up : apart;
    long turn = ports.self().incarnation() + neighboursTried++;
    return choice.isEmpty()
        ? null
        : choice.get(Math.floorMod(turn, choice.size())).peer().address();
  }

  private long now() {
    return ports.scheduler().nowNanos();
  }
}
