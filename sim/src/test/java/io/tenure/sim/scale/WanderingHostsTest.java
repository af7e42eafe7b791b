package io.tenure.sim.scale;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.wire.CopyPage;
import io.tenure.core.wire.ShardState;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Hosts whose speed wanders, as that of rented machines does. A tenth send 25 ms late for half of
 * the time, in spells of a few seconds. Each other one does for a second, about every 100 s.
 *
 * <p>It prints its figures. For a region, add {@code -Dwander.hosts=214 -Dwander.shards=1024
 * -Dwander.rate=2000 -Dwander.copyMs=300}.
 */
class WanderingHostsTest {
  private static final long SEED = Long.getLong("wander.seed", 1);
  private static final int HOSTS = Integer.getInteger("wander.hosts", 20);
  private static final int RATE = Integer.getInteger("wander.rate", 200);
  private static final int SECONDS = Integer.getInteger("wander.seconds", 40);

  /** How long a page takes on average. A simulated shard has only one, and copies in no time. */
  private static final int COPY_MILLIS = Integer.getInteger("wander.copyMs", 0);

  private static final int OBJECTS = 10 * RATE;
  private static final int WINDOW_SECONDS = 5;
  private static final ByteString STATE = ByteString.copyFrom(new byte[100]);

  private final World world = new World(SEED);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private final Random spells = new Random(SEED);
  private final Random arrivals = new Random(SEED);
  private final Set<Machine<Node>> late = new HashSet<>();
  private final List<List<Long>> waitsBySecond = new ArrayList<>();
  private final List<Double> shortShares = new ArrayList<>();
  private SimClient game;
  private long mostAtOneCopy;
  private long copiedBytes;
  private int calls;
  private int refused;

  @Test
  void shardsStayWhole() {
    start();
    long packets = world.network().sent();

    for (int second = 0; second < SECONDS; second++) {
      wander();
      waitsBySecond.add(new ArrayList<>());
      for (int tenth = 0; tenth < 10; tenth++) {
        play(ofMillis(100), waitsBySecond.getLast());
        countCopies();
      }
    }

    double shortShare = shortShares.stream().mapToDouble(share -> share).average().orElseThrow();
    print(shortShare, world.network().sent() - packets);
    assertThat(world.probe("shard_host_set_aside")).isGreaterThan(5);
    assertThat(shortShare).isLessThan(0.01);
    assertThat(mostAtOneCopy).isZero();
    assertThat(refused).isZero();
    group.check();
  }

  private void print(double shortShare, long packets) {
    double[] p99s =
        IntStream.rangeClosed(0, SECONDS - WINDOW_SECONDS)
            .mapToDouble(this::p99)
            .sorted()
            .toArray();
    double offered = RATE * SECONDS;
    System.out.printf(
        "p99 %.1f ms in the median 5 s, %.1f in the worst; %.2f%% of calls over 10 ms; %.2f%% of shards short, up to %d with one copy;"
            + " %d grants lodged, %d demotions, %d verdicts, %d kB copied, %.1f packets a call%n",
        p99s[p99s.length / 2],
        p99s[p99s.length - 1],
        100 * waitsBySecond.stream().flatMap(List::stream).filter(n -> n > 1e7).count() / offered,
        100 * shortShare,
        mostAtOneCopy,
        world.probe("shard_grant_lodged"),
        world.probe("shard_host_demoted"),
        world.probe("shard_host_set_aside"),
        copiedBytes / 1000,
        packets / offered);
  }

  private void start() {
    group.addCluster("use", HOSTS, 5);
    group.init(Integer.getInteger("wander.shards", 64));
    group.found(List.of("use"), List.of(SimGroup.INVENTORY));
    group.awaitServing();
    game = group.client("use");
    world.await(game.session());
    // Until the leader is no longer new, and the hosts have their full share.
    world.runFor(ofSeconds(25));
    play(ofSeconds(OBJECTS / RATE), new ArrayList<>());
    world
        .network()
        .watch(f -> copiedBytes += f.body() instanceof CopyPage ? f.body().getSerializedSize() : 0);
    if (COPY_MILLIS > 0) {
      holdPages();
    }
  }

  private void holdPages() {
    SimNetwork.Fault held = world.network().hold(flight -> flight.body() instanceof CopyPage);
    world.after(
        ofMillis(2L * COPY_MILLIS),
        () -> {
          held.heal();
          holdPages();
        });
  }

  private void wander() {
    List<Machine<Node>> hosts = group.hosts();
    for (int at = 0; at < HOSTS; at++) {
      Machine<Node> host = hosts.get(at);
      double chance = at % 10 == 9 ? 0.3 : late.contains(host) ? 1 : 0.01;
      if (spells.nextDouble() < chance) {
        boolean isLate = !late.remove(host) && late.add(host);
        host.sendLate(ofMillis(isLate ? 25 : 0));
      }
    }
  }

  private void play(Duration time, List<Long> waits) {
    for (long end = world.nowNanos() + time.toNanos(); world.nowNanos() < end; ) {
      long sent = world.nowNanos();
      game.activate("inventory", "p" + calls++ % OBJECTS, Claim.FAIL.orCreate())
          .then(
              held -> {
                waits.add(world.nowNanos() - sent);
                return game.writeAndRelease(held, STATE);
              })
          .whenDone(_ -> {}, _ -> refused++);
      world.runFor(Duration.ofNanos((long) (arrivals.nextExponential() * 1e9 / RATE)));
    }
  }

  private void countCopies() {
    Collection<ShardState> shards = group.node("use").shards().map().states();
    long lacking = shards.stream().filter(shard -> shard.getCompleteCount() < 3).count();
    shortShares.add((double) lacking / shards.size());
    mostAtOneCopy =
        Math.max(mostAtOneCopy, shards.stream().filter(s -> s.getCompleteCount() < 2).count());
  }

  private double p99(int from) {
    List<Long> waits =
        waitsBySecond.subList(from, from + WINDOW_SECONDS).stream()
            .flatMap(List::stream)
            .sorted()
            .toList();
    return waits.get(waits.size() * 99 / 100) / 1e6;
  }
}
