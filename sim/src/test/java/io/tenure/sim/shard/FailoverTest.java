package io.tenure.sim.shard;

import static io.tenure.sim.shard.ShardCluster.bytes;
import static io.tenure.sim.shard.ShardCluster.placement;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Six hosts with 256 replicas each. The limits are in simulated time. */
class FailoverTest {
  private final ShardCluster cluster = new ShardCluster(2, 6);
  private final List<ShardId> shards =
      IntStream.range(0, 512).mapToObj(n -> new ShardId(1, n)).toList();
  private final List<String> names = List.copyOf(cluster.machines.keySet());
  private final String leader =
      names.stream()
          .filter(name -> cluster.host(name).controller.leading())
          .findAny()
          .orElseThrow();
  private final String other = names.get((names.indexOf(leader) + 3) % 6);

  FailoverTest() {
    cluster.place(
        shards.stream()
            .map(
                shard ->
                    placement(
                        shard,
                        3,
                        IntStream.range(0, 3)
                            .mapToObj(n -> names.get((shard.index() + n) % 6))
                            .toList()))
            .toList());
    cluster.world.runFor(Duration.ofSeconds(1));
    writeToEveryShard();
    cluster.substituting = true;
  }

  @Test
  void writesResumeWithinASecondOfAKilledHost() {
    assertThat(outage(Machine::kill, other)).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void writesResumeWithinASecondOfAKilledRackThatHeldTheLeader() {
    assertThat(outage(Machine::kill, leader, other)).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void writesResumeWithinTwoSecondsOfASilentHost() {
    assertThat(outage(Machine::powerOff, other)).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void writesResumeWithinTwoSecondsOfASilentRackThatHeldTheLeader() {
    assertThat(outage(Machine::powerOff, leader, other)).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void writesResumeWithinTwoSecondsOfAStuckDisk() {
    assertThat(outage(machine -> machine.disk().latency(Duration.ofMinutes(5)), other))
        .isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void aChangeOfBackupsHoldsRequestsAndFailsNone() {
    cluster.machine(other).powerOff();
    var held = new ArrayList<Async<Done>>();
    for (ShardHost host : cluster.running()) {
      for (PrimaryHandle primary : host.shards.primaries()) {
        held.add(primary.commit(new Change.Save(bytes("k"), bytes("h"), bytes("held"))));
        held.add(primary.confirm());
      }
    }
    assertThat(cluster.world.await(Async.all(held))).hasSizeGreaterThan(800);
  }

  @Test
  void aHalfConnectedHostIsBlamedAndNotThoseItAccuses() {
    List<Machine<ShardHost>> unheard =
        names.stream()
            .filter(name -> !name.equals(leader) && !name.equals(other))
            .map(cluster::machine)
            .toList();
    cluster.world.network().cutOneWay(unheard, List.of(cluster.machine(other)));
    var blamed = new HashSet<String>();
    var health = cluster.host(leader).control.health();
    health.onChange(
        () -> names.stream().filter(name -> health.verdict(name) != null).forEach(blamed::add));

    writeToEveryShard();
    assertThat(blamed).containsExactly(other);
  }

  private Duration outage(Consumer<Machine<ShardHost>> fault, String... hosts) {
    List.of(hosts).forEach(name -> fault.accept(cluster.machine(name)));
    long start = cluster.world.nowNanos();
    writeToEveryShard();
    return Duration.ofNanos(cluster.world.nowNanos() - start);
  }

  /** Tries each new spell of each shard, as a client would, until one acknowledges. */
  private void writeToEveryShard() {
    Set<ShardId> saved = new HashSet<>();
    Set<PrimaryHandle> trying = new HashSet<>();
    cluster.until(
        () -> {
          for (ShardHost host : cluster.running()) {
            for (PrimaryHandle primary : host.shards.primaries()) {
              if (!saved.contains(primary.shard()) && trying.add(primary)) {
                primary
                    .commit(new Change.Save(bytes("k"), bytes("h"), bytes("b")))
                    .whenDone(_ -> saved.add(primary.shard()), _ -> trying.remove(primary));
              }
            }
          }
          return saved.size() == shards.size();
        });
  }
}
