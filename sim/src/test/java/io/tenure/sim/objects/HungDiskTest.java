package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.PeerComplaint;
import io.tenure.core.wire.ShardState;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A quiet cluster, in which the only host that is written to has a disk that hangs. */
class HungDiskTest {
  private final List<PeerComplaint> confessions = new ArrayList<>();
  private Stage stage;
  private Holding held;
  private Machine<Node> primary;

  HungDiskTest() {
    settle(5);
  }

  @Test
  void itsShardGetsAnotherPrimary() {
    assertSavedThoughItsDiskHangs();
  }

  @Test
  void soItDoesIfThatHostLeadsTheController() {
    String leader = primary.get().controller().status().leader();
    stage.group.host("a/" + leader).get().controller().handOver(primary.name());
    stage.run(30);
    assertThat(primary.get().controller().leading()).isTrue();

    assertSavedThoughItsDiskHangs();
  }

  @Test
  void withNoHostToSpareItReturnsWhenItsDiskDoes() {
    settle(3);
    primary.disk().latency(Duration.ofSeconds(5));
    stage.world.after(Duration.ofSeconds(1), () -> primary.disk().latency(SimDisk.USUAL_LATENCY));

    save();
    stage.run(60);

    assertThat(confessions).isNotEmpty();
    assertThat(primary.get().shards().health().verdict(primary.name())).isNull();
    stage.group.check("a");
  }

  @ParameterizedTest
  @ValueSource(ints = {700, 1_200, 2_500, 20_000})
  void noHostAccusesItselfIfAllDisksAreAsSlow(int millis) {
    stage.group.hosts().forEach(host -> host.disk().latency(Duration.ofMillis(millis)));
    stage.client("a").write(held, "sword");
    stage.run(30);

    assertThat(confessions).isEmpty();
  }

  /** All disks stop together, but its backups have just had time to answer. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void oneThatCannotKnowBetterIsNotSetAside(int hosts) {
    settle(hosts);
    primary.disk().latency(Duration.ofSeconds(6));
    stage.client("a").write(held, "sword");
    stage.world.runFor(Duration.ofMillis(20));
    stage.group.hosts().forEach(host -> host.disk().latency(Duration.ofSeconds(6)));
    stage.run(30);

    assertThat(confessions).isNotEmpty();
    assertThat(stage.world.probe("shard_host_set_aside")).isZero();
  }

  private void assertSavedThoughItsDiskHangs() {
    primary.disk().latency(Duration.ofSeconds(20));
    long began = stage.world.nowNanos();

    save();

    assertThat(Duration.ofNanos(stage.world.nowNanos() - began)).isLessThan(Duration.ofSeconds(10));
    stage.group.check("a");
  }

  private void settle(int hosts) {
    stage = new Stage(hosts, List.of("a"));
    held = stage.hold("a", "inventory", Forgetting.idIn(Forgetting.INVENTORY, 0, "p"));
    stage.run(30);
    ShardState shard =
        Objects.requireNonNull(
            stage.group.node("a").shards().map().state(new ShardId(Forgetting.INVENTORY, 0)));
    primary = stage.group.host("a/" + shard.getOpen().getMembers(0).getHost());
    stage.world.network().watch(this::noteConfession);
  }

  private void noteConfession(SimNetwork.Flight flight) {
    if (flight.body() instanceof PeerComplaint said
        && said.getStuckList().stream().anyMatch(m -> m.getHost().equals(flight.from().name()))) {
      confessions.add(said);
    }
  }

  private void save() {
    assertThat(catchThrowable(() -> stage.await(stage.client("a").write(held, "sword")))).isNull();
  }
}
