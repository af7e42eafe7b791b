package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.shard.ShardId;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Prefetch;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.sim.world.Machine;
import org.junit.jupiter.api.Test;

/** A session has created an object without learning of it, and claims it under a new number. */
class ReplacedCreationTest {
  private final Stage stage = Stage.of("use");
  private final Hold stray = stage.holdDeaf("use", "inventory", "p");

  @Test
  void itIsToldThatItCreatedTheObject() {
    Response second = claimAgain();

    assertThat(second.getGrant().getCreated()).isTrue();
    assertThat(second.getGrant().getEpoch()).isGreaterThan(stray.getEpoch());
  }

  @Test
  void withAReplicaMissingARefusalHasGrantedNothing() {
    stage.group.hosts("use").getLast().kill();
    stage.run(5);

    Response second = claimAgain();

    Hold told =
        second.hasGrant()
            ? stray.toBuilder().setEpoch(second.getGrant().getEpoch()).build()
            : stray;
    assertThat(stage.raw("use", Request.newBuilder().setRead(told)).hasFailure()).isFalse();
  }

  @Test
  void andItIsNotRefused() {
    stage.group.hosts("use").getLast().kill();
    stage.run(5);

    assertThat(claimAgain().getGrant().getCreated()).isTrue();
  }

  @Test
  void norIsARepeat() {
    stage.group.hosts("use").getLast().kill();
    stage.run(5);

    assertThat(claim("p", 1_000).getGrant().getCreated()).isTrue();
  }

  @Test
  void butBothAreIfTheCreationMissedThatReplica() {
    var prefetch = Prefetch.newBuilder().setClassName("inventory").setId("q").setCreate(true);
    stage.raw("use", Request.newBuilder().setPrefetch(prefetch.setSession(stray.getSession())));
    stage.run(1);
    Machine<Node> primary =
        stage.group.at(
            stage
                .group
                .node("use")
                .loop()
                .shards()
                .primaryAddress(new ShardId(1, Ids.shard(Ids.hash("q"), 2))));
    stage.group.hosts("use").reversed().stream()
        .filter(host -> !host.equals(primary))
        .findFirst()
        .orElseThrow()
        .pause();
    Response first = claim("q", 3_000);
    assertThat(first.hasFailure()).isTrue();
    assertThat(first.getFailure().getCode()).isEqualTo(ErrorCode.UNKNOWN);
    stage.run(5);

    assertThat(claim("q", 3_000).hasGrant()).isFalse();
    assertThat(claim("q", 3_001).hasGrant()).isFalse();
  }

  private Response claimAgain() {
    return claim("p", 2_000);
  }

  private Response claim(String id, long request) {
    var claim =
        Activate.newBuilder()
            .setClassName("inventory")
            .setId(id)
            .setSession(stray.getSession())
            .setRequest(request)
            .setCreate(true)
            .setReplaceOwn(true);
    return stage.raw("use", Request.newBuilder().setActivate(claim));
  }
}
