package io.tenure.sim.scale;

import com.google.protobuf.ByteString;
import io.tenure.core.Node;
import io.tenure.core.gateway.Caller;
import io.tenure.core.gateway.SessionGateway;
import io.tenure.core.port.Side;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.OpenSession;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.SessionRef;
import io.tenure.protocol.wire.Tenancy;
import io.tenure.protocol.wire.Write;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The calls of a {@link LargeCluster}. They are handed straight to the host that leads the object's
 * shard, since simulated clients would cost more than the cluster does.
 */
final class DirectLoad {
  static final String CLASS = "inventory";
  static final int PLAYING_SESSIONS = 16;

  private static final int OBJECTS_PER_HOST = 130;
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

  private final SimGroup group;
  private final World world;
  private final List<Long> sessions = new ArrayList<>();
  private final Map<Integer, Deque<String>> freeByShard = new HashMap<>();
  private final Map<String, List<Long>> waits = new TreeMap<>();
  private long activations;
  private long refused;
  private long requests;

  /** A later load ends the arrivals of the one before. */
  private int loads;

  DirectLoad(SimGroup group) {
    this.group = group;
    world = group.world();
  }

  void openSessions(int count) {
    var open = Request.newBuilder().setOpenSession(OpenSession.getDefaultInstance());
    for (int at = 0; at < count; at++) {
      Machine<Node> host = group.hosts().get(at * 7 % group.hosts().size());
      Consumer<Response> keep =
          answer -> {
            sessions.add(answer.getLease().getSession());
            renewLater(host, sessions.getLast());
          };
      world.after(
          Duration.ofNanos(count > 100 ? 4_000_000_000L / count * at : 0),
          () -> call(host, "open", open, keep));
    }
  }

  /** So many a second on each host. */
  void activate(double rate) {
    loads++;
    if (freeByShard.isEmpty()) {
      int shards = running().getFirst().get().controller().shardCount();
      for (int number = 0; number < OBJECTS_PER_HOST * group.hosts().size(); number++) {
        String id = "o" + number;
        free(Ids.shard(Ids.hash(id), shards)).add(id);
      }
    }
    int table =
        group.configurations().latest().getClassesList().stream()
            .filter(each -> each.getName().equals(CLASS))
            .findAny()
            .orElseThrow()
            .getTable();
    running().forEach(host -> arrive(host, loads, rate, () -> activateOne(host, table)));
  }

  /** Only the signatures of so many activations. */
  void sign(double rate) {
    loads++;
    running().forEach(host -> arrive(host, loads, rate, () -> signOne(host)));
  }

  long activations() {
    return activations;
  }

  void clearFigures() {
    waits.clear();
    activations = 0;
    refused = 0;
  }

  void print(double seconds) {
    System.out.printf("  %.0f activations a second; refused %d%n", activations / seconds, refused);
    waits.forEach(
        (kind, all) -> {
          all.sort(null);
          System.out.printf(
              "  %s: median %.1f, p99 %.1f, longest %.0f ms%n",
              kind,
              all.get(all.size() / 2) / 1e6,
              all.get(all.size() * 99 / 100) / 1e6,
              all.getLast() / 1e6);
        });
  }

  private List<Machine<Node>> running() {
    return group.hosts().stream().filter(Machine::running).toList();
  }

  private Deque<String> free(int shard) {
    return freeByShard.computeIfAbsent(shard, _ -> new ArrayDeque<>());
  }

  private void renewLater(Machine<Node> host, long session) {
    var renew = Request.newBuilder().setRenew(SessionRef.newBuilder().setSession(session));
    world.after(
        Duration.ofMillis(2_500),
        () -> {
          Machine<Node> contact =
              host.running() ? host : running().get(Math.floorMod(session, running().size()));
          call(contact, "renew", renew, _ -> {});
          renewLater(contact, session);
        });
  }

  private void arrive(Machine<Node> host, int load, double rate, Runnable task) {
    if (rate > 0) {
      world.after(
          Duration.ofNanos((long) (world.random().nextExponential() * 1e9 / rate)),
          () -> {
            if (load == loads && host.running()) {
              task.run();
              arrive(host, load, rate, task);
            }
          });
    }
  }

  /** A grant's, and later the patient ones of two writes. */
  private void signOne(Machine<Node> host) {
    activations++;
    long began = world.nowNanos();
    var countersigns = host.get().loop().countersigns();
    host.submit(
        Side.SHARDS,
        () -> countersigns.signature().whenDone(_ -> took("signature", began), _ -> refused++));
    for (int write = 0; write < 2; write++) {
      world.after(pause(), () -> host.submit(Side.SHARDS, countersigns::patientSignature));
    }
  }

  private void activateOne(Machine<Node> host, int table) {
    List<ShardId> led =
        host.get().loop().shards().primaries().stream()
            .map(PrimaryHandle::shard)
            .filter(shard -> shard.table() == table)
            .toList();
    if (led.isEmpty()) {
      return;
    }
    Deque<String> free = free(led.get(world.random().nextInt(led.size())).index());
    String id = free.poll();
    if (id == null) {
      return;
    }
    long session = sessions.get(world.random().nextInt(PLAYING_SESSIONS));
    var claim = Activate.newBuilder().setClassName(CLASS).setId(id).setSession(session);
    var hold = Hold.newBuilder().setClassName(CLASS).setId(id).setSession(session);
    call(
        host,
        "grant",
        Request.newBuilder().setActivate(claim.setRequest(++requests).setCreate(true)),
        answer -> {
          activations++;
          hold.setEpoch(answer.getGrant().getEpoch());
          play(host, hold.build(), answer.getGrant().getVersion() + 1, 2, () -> free.push(id));
        });
  }

  private void play(Machine<Node> host, Hold hold, long version, int writes, Runnable released) {
    var write = Write.newBuilder().setHold(hold).setVersion(version).setState(STATE);
    world.after(
        pause(),
        () -> {
          if (writes == 0) {
            call(host, "release", Request.newBuilder().setRelease(hold), _ -> released.run());
          } else {
            call(
                host,
                "write",
                Request.newBuilder().setWrite(write),
                _ -> play(host, hold, version + 1, writes - 1, released));
          }
        });
  }

  private Duration pause() {
    return Duration.ofMillis(10 + world.random().nextInt(90));
  }

  private void took(String kind, long began) {
    waits.computeIfAbsent(kind, _ -> new ArrayList<>()).add(world.nowNanos() - began);
  }

  private void call(
      Machine<Node> host, String kind, Request.Builder draft, Consumer<Response> then) {
    Request request = draft.setId(1).build();
    long began = world.nowNanos();
    Side side = SessionGateway.sideOf(request);
    Consumer<Response> answered =
        response -> {
          if (response.hasFailure()) {
            refused++;
          } else {
            took(response.getGrant().getCreated() ? "creation" : kind, began);
            then.accept(response);
          }
        };
    host.submit(
        side,
        () -> host.get().gateway(side).handle(CALLER, request).whenDone(answered, _ -> refused++));
  }
}
