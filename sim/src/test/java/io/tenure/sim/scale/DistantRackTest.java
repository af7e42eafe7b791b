package io.tenure.sim.scale;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Settings;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A rack of cluster a falls silent, while b keeps standby copies there and takes its players. */
class DistantRackTest {
  private final World world = new World(Long.getLong("seed", 1));
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private final List<Async<?>> calls = new ArrayList<>();
  private final SimClient abroad;
  private long longestNanos;

  DistantRackTest() {
    group.addCluster("a", 12, 4);
    group.addCluster("b", 9, 3);
    world.network().roundTrip("a", "b", ofMillis(40));
    group.init(32);
    group.found(List.of("a", "b"), List.of(SimGroup.INVENTORY, SimGroup.ESCROW));
    group.awaitServing();
    abroad = group.client("b");
    world.runFor(ofSeconds(10));
  }

  @AfterEach
  void noCallWaitedLong() {
    calls.forEach(world::await);
    assertThat(Duration.ofNanos(longestNanos)).isLessThan(ofMillis(700));
    group.check();
  }

  @Test
  void aRoamerDoesNotMeetTwoSilentContactsInARow() {
    callEachPlayerInTheSilence(id -> abroad.activate("inventory", id, Claim.FAIL));
  }

  @Test
  void aPostDoesNotWaitOutASilentContact() {
    long issued = world.wallMillis();
    callEachPlayerInTheSilence(
        id -> abroad.post("inventory", id, "gift", issued, ByteString.copyFromUtf8("coins")));
  }

  private void callEachPlayerInTheSilence(Function<String, Async<?>> call) {
    SimClient home = group.client("a");
    List<String> players = IntStream.range(0, 100).mapToObj(each -> "p" + each).toList();
    world.await(
        Async.each(
            players,
            id -> home.activate("inventory", id, Claim.FAIL.orCreate()).then(home::release)));

    silenceARack();
    for (String id : players) {
      time(call.apply(id));
      time(home.mint("inventory"));
      world.runFor(ofMillis(10));
    }
  }

  /** A busy host sends them straight to the standby's primary. */
  @Test
  void aBusyHostsCopyDoesNotGoFromASilentStandbyToASilentContact() {
    group.hosts("b").forEach(host -> host.spaceWork(ofMillis(1)));
    var ways = new LinkedHashSet<Machine<?>>();
    world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof ClusterRequest request
                  && request.hasCopy()
                  && !request.getForwarded()) {
                ways.add(flight.to());
              }
            });
    Holding held;
    do {
      ways.clear();
      held = world.await(abroad.mint("escrow"));
      world.await(abroad.write(held, "by the contact"));
      world.await(abroad.write(held, "by the shortcut"));
    } while (ways.size() < 2);

    world.network().cut(group.hosts("b"), List.copyOf(ways));

    time(abroad.write(held, "by neither"));
  }

  private void silenceARack() {
    group.hosts("a").stream()
        .filter(host -> group.tags(host).containsValue("r2"))
        .forEach(Machine::powerOff);
  }

  private void time(Async<?> call) {
    long began = world.nowNanos();
    call.always(() -> longestNanos = Math.max(longestNanos, world.nowNanos() - began));
    calls.add(call);
  }
}
