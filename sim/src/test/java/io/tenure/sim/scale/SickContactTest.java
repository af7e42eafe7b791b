package io.tenure.sim.scale;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The primary in cluster b reaches cluster a through a contact, which falls ill. */
class SickContactTest {
  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private final SimClient abroad;
  private final Machine<Node> contact;

  SickContactTest() {
    group.addCluster("a", 8, 4);
    group.addCluster("b", 3, 3);
    group.init(1);
    group.found(List.of("a", "b"), List.of(SimGroup.INVENTORY));
    group.awaitServing();
    SimClient home = group.client("a");
    for (String id : List.of("p", "q")) {
      Holding made = world.await(home.activate("inventory", id, Claim.FAIL.orCreate()));
      world.await(home.release(made));
    }
    abroad = group.client("b");
    world.await(abroad.session());
    world.runFor(Duration.ofSeconds(5));
    Node caller =
        group.hosts("b").stream()
            .map(Machine::get)
            .filter(node -> node.loop().shards().primary(new ShardId(1, 0)) != null)
            .findAny()
            .orElseThrow();
    contact =
        group.at(
            requireNonNull(caller.group().contact(caller.group().configuration().getSeats(0))));
  }

  @Test
  void aSilentContactCostsAClaimLessThanItsTimeout() {
    world.network().cut(group.hosts("b"), List.of(contact));
    long began = world.nowNanos();
    world.await(abroad.activate("inventory", "p", Claim.FAIL));
    assertThat(Duration.ofNanos(world.nowNanos() - began)).isLessThan(Duration.ofSeconds(1));
    group.check();
  }

  @Test
  void aContactThatIsSetAsideIsAskedOnlyUntilItHasAnswered() {
    contact.get().shards().handOver();
    world.runFor(Duration.ofMillis(500));
    world.await(abroad.activate("inventory", "p", Claim.FAIL));
    world.runFor(Duration.ofMillis(200));

    var asked = new AtomicInteger();
    world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof ClusterRequest && flight.to().equals(contact)) {
                asked.incrementAndGet();
              }
            });
    world.await(abroad.activate("inventory", "q", Claim.FAIL));
    assertThat(asked).hasValue(0);
    group.check();
  }
}
