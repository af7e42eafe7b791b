package io.tenure.core.shard;

import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.ShardState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Decides which of this host's incomplete replicas fetch their records next: fewest copies first.
 */
final class Copier {
  private static final long TICK_NANOS = Duration.ofMillis(250).toNanos();
  private static final int PACED_COPIES = 4;

  /** A primary that cannot serve until it has its records waits for no pace, and no other copy. */
  private static final int URGENT_COPIES = 16;

  private static final HostPolicy.Reservation UNPACED =
      new HostPolicy.Reservation() {
        @Override
        public Async<Done> pace(long bytes) {
          return Async.DONE;
        }

        @Override
        public void release() {}
      };

  private record Need(Replica replica, ShardState state, boolean urgent) {}

  private final Ports ports;
  private final Messenger messenger;
  private final Roster roster;
  private final MapLedger map;
  private final Replicas replicas;
  private final Admission admission;
  private final Consumer<Replica> onCopied;
  private final Set<Replica> waiting = new LinkedHashSet<>();
  private final Set<Replica> paced = new HashSet<>();
  private final Set<Replica> urgent = new HashSet<>();

  /** Those whose last attempt failed, until the next tick. */
  private final Set<Replica> resting = new HashSet<>();

  private boolean reviewDue;
  private boolean ticking;

  Copier(
      Ports ports,
      Messenger messenger,
      Roster roster,
      MapLedger map,
      Replicas replicas,
      Admission admission,
      Consumer<Replica> onCopied) {
    this.ports = ports;
    this.messenger = messenger;
    this.roster = roster;
    this.map = map;
    this.replicas = replicas;
    this.admission = admission;
    this.onCopied = onCopied;
  }

  void consider(Replica replica) {
    if (!replica.complete()) {
      waiting.add(replica);
      reviewSoon();
    }
  }

  private void reviewSoon() {
    if (!reviewDue) {
      reviewDue = true;
      ports.scheduler().soon(this::review);
    }
  }

  private void review() {
    reviewDue = false;
    waiting.removeIf(replica -> !isMember(replica) || replica.complete());
    var needs = new ArrayList<Need>();
    for (Replica replica : waiting) {
      ShardState state = map.state(replica.id);
      if (state != null && !resting.contains(replica)) {
        needs.add(new Need(replica, state, Terms.is(Terms.primary(state), ports.self())));
      }
    }
    needs.sort(Comparator.comparingInt(need -> need.state().getCompleteCount()));
    needs.forEach(this::tryToStart);
    if (!waiting.isEmpty() && !ticking) {
      ticking = true;
      ports.scheduler().after(TICK_NANOS, this::tick);
    }
  }

  private void tick() {
    ticking = false;
    resting.clear();
    review();
  }

  private void tryToStart(Need need) {
    Replica replica = need.replica();
    if (urgent.contains(replica)) {
      return;
    }
    if (need.urgent()) {
      if (urgent.size() < URGENT_COPIES) {
        ports.probe().count("shard_primary_filling");
        start(need, urgent, UNPACED);
      }
    } else if (paced.size() < PACED_COPIES && !paced.contains(replica) && !need.state().hasNext()) {
      HostPolicy.Reservation reservation = admission.reserve(need.state(), replica.bytesToCome());
      if (reservation != null) {
        start(need, paced, reservation);
      }
    }
  }

  private void start(Need need, Set<Replica> running, HostPolicy.Reservation reservation) {
    Replica replica = need.replica();
    running.add(replica);
    Async<Boolean> filled =
        new Copy(
                messenger,
                replica,
                sources(need.state()),
                reservation,
                () ->
                    isMember(replica)
                        && admission.hasRoom()
                        && (need.urgent() || !urgent.contains(replica)))
            .run();
    filled.always(
        () -> {
          running.remove(replica);
          ports.probe().count(filled.now() ? "shard_copy_finished" : "shard_copy_interrupted");
          if (!filled.now()) {
            resting.add(replica);
          }
          onCopied.accept(replica);
          reviewSoon();
        });
  }

  /** Complete members first, and of those the primary last, since it has the clients to serve. */
  private List<Address> sources(ShardState state) {
    var hosts = new LinkedHashSet<>(state.getCompleteList().reversed());
    hosts.addAll(Terms.hosts(Terms.latest(state)));
    hosts.addAll(Terms.hosts(state.getOpen()));
    hosts.addAll(state.getFormerList());
    hosts.remove(ports.self().name());
    var addresses = new ArrayList<Address>();
    for (String name : hosts) {
      Roster.Host host = roster.host(name);
      if (host != null && host.up()) {
        addresses.add(host.peer().address());
      }
    }
    return addresses;
  }

  private boolean isMember(Replica replica) {
    if (!replica.equals(replicas.find(replica.id.packed()))) {
      return false;
    }
    ShardState state = map.state(replica.id);
    return state == null
        || replica.promised() > Terms.latest(state).getNumber()
        || Terms.latest(state).getMembersList().stream()
            .anyMatch(member -> Terms.is(member, ports.self()));
  }
}
