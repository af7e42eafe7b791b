package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tenure.client.Holding;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ShardState;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A quiet cluster, in which the only host that is written to has a disk that hangs. */
class HungDiskTest {
  private final Stage stage = new Stage(5, List.of("a"));

  @Test
  @ExpectedToFail(
      value = "hung-disk-stops-shards: only other primaries can accuse a host",
      withExceptions = AssertionError.class)
  void itsShardGetsAnotherPrimary() {
    Holding held = stage.hold("a", "inventory", Forgetting.idIn(Forgetting.INVENTORY, 0, "p"));
    stage.run(30);
    ShardState shard =
        Objects.requireNonNull(
            stage.group.node("a").shards().map().state(new ShardId(Forgetting.INVENTORY, 0)));
    String primary = shard.getOpen().getMembers(0).getHost();
    stage.group.host("a/" + primary).disk().latency(Duration.ofSeconds(20));

    assertThat(catchThrowable(() -> stage.await(stage.client("a").write(held, "sword")))).isNull();
  }
}
