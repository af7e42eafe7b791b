package io.tenure.sim.scale;

import com.google.protobuf.ByteString;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.gateway.Caller;
import io.tenure.core.gateway.SessionGateway;
import io.tenure.core.port.Side;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.HostBeat;
import io.tenure.core.wire.HostLeaseRequest;
import io.tenure.core.wire.HostLeaseRequests;
import io.tenure.core.wire.SessionRenewal;
import io.tenure.core.wire.SessionRenewals;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.OpenSession;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.SessionRef;
import io.tenure.protocol.wire.Tenancy;
import io.tenure.protocol.wire.Write;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One cluster with no fault, in which sessions are opened and renewed, and every host is sent
 * writes. It shows what the controller costs as the cluster grows. Calls enter at the hosts'
 * gateways, so a wait has no client or client's network in it.
 */
public final class BusyCluster {
  private static final int RACKS = 5;
  private static final int OBJECTS_PER_HOST = 32;
  private static final Duration LOGINS = Duration.ofSeconds(4);
  private static final Duration RENEWAL = Duration.ofMillis(2_500);
  private static final Duration WARM_UP = Duration.ofMillis(250);
  private static final Duration TIMED = Duration.ofSeconds(1);
  private static final ByteString STATE = ByteString.copyFrom(new byte[64]);

  private static final Caller CALLER =
      new Caller() {
        @Override
        public String principal() {
          return "";
        }

        @Override
        public boolean tellWanted(Tenancy tenancy) {
          return false;
        }
      };

  /** In simulated milliseconds. Messages and syncs take time in them; computing does not. */
  public record Waits(int calls, double medianMs, double p99Ms, double longestMs) {}

  /**
   * What one cluster cost.
   *
   * @param busiestInLogins the most kilobytes that a host sent while the sessions were opened
   * @param busiestHost the most packets that a host sent and got in a second, with the writes
   * @param signingPerWrite the packets in all that a write's countersignature took
   * @param leasesAtLeader the messages a second that ask the leader for host leases
   */
  public record Cost(
      int hosts,
      int sessions,
      Waits opening,
      Waits renewal,
      Waits write,
      long refused,
      long busiestInLogins,
      long busiestHost,
      long medianHost,
      double signingPerWrite,
      long leasesAtLeader,
      long beatsAtLeader,
      long renewalsAtLeader) {}

  private final World world;
  private final SimGroup group;
  private final Map<Machine<?>, long[]> traffic = new HashMap<>();
  private final Map<Request.CallCase, List<Long>> waits = new HashMap<>();
  private final List<Long> sessions = new ArrayList<>();
  private final Map<Class<?>, Long> toLeader = new HashMap<>();
  private final Map<Long, Long> leaseEnds = new HashMap<>();
  private long signing;
  private long refused;

  public BusyCluster(World world) {
    this.world = world;
    group = new SimGroup(world, Settings.DEFAULTS);
    group.skipComparingMaps();
  }

  public SimGroup group() {
    return group;
  }

  /** Forms the cluster and loads it. */
  public Cost run(int hosts, int shards, int sessionCount, int writesPerHost) {
    return run(hosts, shards, sessionCount, writesPerHost, () -> {});
  }

  /** The same, with something done as the timing begins. */
  public Cost run(int hosts, int shards, int sessionCount, int writesPerHost, Runnable fault) {
    group.addCluster("c", hosts, RACKS);
    group.init(shards);
    group.found(List.of("c"), List.of(SimGroup.INVENTORY));
    world.runFor(RENEWAL);
    world.network().watch(this::count);

    for (int at = 0; at < sessionCount; at++) {
      Machine<Node> host = group.hosts().get(at % hosts);
      world.after(LOGINS.multipliedBy(at).dividedBy(sessionCount), () -> open(host));
    }
    world.runFor(LOGINS.plus(WARM_UP));
    Waits opening = waitsOf(Request.CallCase.OPEN_SESSION);
    long logins = sortedTraffic(1)[hosts - 1] / 1_000;

    group.hosts().forEach(host -> load(host, writesPerHost));
    world.runFor(WARM_UP);
    traffic.clear();
    waits.clear();
    signing = 0;
    toLeader.clear();
    fault.run();
    world.runFor(TIMED);
    long[] packets = sortedTraffic(0);
    Waits write = waitsOf(Request.CallCase.WRITE);
    return new Cost(
        hosts,
        sessions.size(),
        opening,
        waitsOf(Request.CallCase.RENEW),
        write,
        refused,
        logins,
        packets[hosts - 1],
        packets[hosts / 2],
        Math.round(100.0 * signing / Math.max(1, write.calls())) / 100.0,
        toLeader(HostLeaseRequest.class, HostLeaseRequests.class),
        toLeader(HostBeat.class),
        toLeader(SessionRenewal.class, SessionRenewals.class));
  }

  private long toLeader(Class<?>... types) {
    return Stream.of(types).mapToLong(type -> toLeader.getOrDefault(type, 0L)).sum();
  }

  /** How many sessions a game server would have given up, as no renewal was answered in time. */
  public long lapsedSessions() {
    return leaseEnds.values().stream().filter(end -> end <= world.nowNanos()).count();
  }

  private void extend(Lease lease, long sentNanos) {
    leaseEnds.merge(
        lease.getSession(),
        sentNanos + Duration.ofMillis(lease.getTtlMs()).toNanos(),
        (end, next) -> end <= world.nowNanos() ? end : Math.max(end, next));
  }

  private void open(Machine<Node> host) {
    long sent = world.nowNanos();
    call(
        host,
        Request.newBuilder().setOpenSession(OpenSession.getDefaultInstance()),
        answer -> {
          sessions.add(answer.getLease().getSession());
          extend(answer.getLease(), sent);
          renewLater(host, answer.getLease().getSession());
        });
  }

  private void renewLater(Machine<Node> host, long session) {
    var renewal = Request.newBuilder().setRenew(SessionRef.newBuilder().setSession(session));
    world.after(
        RENEWAL,
        () -> {
          long sent = world.nowNanos();
          call(host, renewal, answer -> extend(answer.getLease(), sent));
          renewLater(host, session);
        });
  }

  /** Activates objects of the shards that the host leads, and writes to them at random moments. */
  private void load(Machine<Node> host, int perSecond) {
    int table = group.configurations().latest().getClasses(0).getTable();
    int shards = host.get().controller().shardCount();
    Set<Integer> led =
        host.get().loop().shards().primaries().stream()
            .map(PrimaryHandle::shard)
            .filter(shard -> shard.table() == table)
            .map(ShardId::index)
            .collect(Collectors.toSet());
    if (led.isEmpty()) {
      return;
    }
    var idle = new ArrayDeque<Write>();
    long session = sessions.get(world.random().nextInt(sessions.size()));
    IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "o" + number)
        .filter(id -> led.contains(Ids.shard(Ids.hash(id), shards)))
        .limit(OBJECTS_PER_HOST)
        .forEach(id -> activate(host, session, id, idle::add));
    writeLater(host, idle, perSecond);
  }

  private void activate(Machine<Node> host, long session, String id, Consumer<Write> then) {
    String name = SimGroup.INVENTORY.name();
    var claim = Activate.newBuilder().setClassName(name).setId(id).setSession(session);
    var hold = Hold.newBuilder().setClassName(name).setId(id).setSession(session);
    call(
        host,
        Request.newBuilder().setActivate(claim.setRequest(1).setCreate(true)),
        answer ->
            then.accept(
                Write.newBuilder()
                    .setHold(hold.setEpoch(answer.getGrant().getEpoch()))
                    .setVersion(answer.getGrant().getVersion())
                    .setState(STATE)
                    .build()));
  }

  private void writeLater(Machine<Node> host, ArrayDeque<Write> idle, int perSecond) {
    world.after(
        Duration.ofNanos((long) (world.random().nextExponential() * 1e9 / perSecond)),
        () -> {
          Write last = idle.poll();
          if (last != null) {
            Write next = last.toBuilder().setVersion(last.getVersion() + 1).build();
            call(host, Request.newBuilder().setWrite(next), _ -> idle.add(next));
          }
          writeLater(host, idle, perSecond);
        });
  }

  private void call(Machine<Node> host, Request.Builder draft, Consumer<Response> onSuccess) {
    Request request = draft.setId(1).build();
    long began = world.nowNanos();
    Consumer<Response> answered =
        response -> {
          if (response.hasFailure()) {
            refused++;
          } else {
            waits
                .computeIfAbsent(request.getCallCase(), _ -> new ArrayList<>())
                .add(world.nowNanos() - began);
            onSuccess.accept(response);
          }
        };
    Side side = SessionGateway.sideOf(request);
    host.submit(
        side, () -> host.get().gateway(side).handle(CALLER, request).whenDone(answered, _ -> {}));
  }

  private void count(SimNetwork.Flight flight) {
    long[] sender = traffic.computeIfAbsent(flight.from(), _ -> new long[2]);
    sender[0]++;
    sender[1] += flight.body().getSerializedSize();
    traffic.computeIfAbsent(flight.to(), _ -> new long[2])[0]++;
    if (flight.to().running()
        && flight.to().get() instanceof Node to
        && to.controller().leading()) {
      toLeader.merge(flight.body().getClass(), 1L, Long::sum);
    }
    if (flight.body().getClass().getName().contains("Countersign")) {
      signing++;
    }
  }

  private long[] sortedTraffic(int column) {
    return group.hosts().stream()
        .mapToLong(host -> traffic.getOrDefault(host, new long[2])[column])
        .sorted()
        .toArray();
  }

  private Waits waitsOf(Request.CallCase call) {
    double[] ms =
        waits.getOrDefault(call, List.of()).stream()
            .mapToDouble(nanos -> Math.round(nanos / 1e5) / 10.0)
            .sorted()
            .toArray();
    return ms.length == 0
        ? new Waits(0, 0, 0, 0)
        : new Waits(ms.length, ms[ms.length / 2], ms[ms.length * 99 / 100], ms[ms.length - 1]);
  }
}
