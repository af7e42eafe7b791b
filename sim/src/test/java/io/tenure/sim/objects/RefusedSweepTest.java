package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.core.Node;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.wire.ShardMark;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A shard's log is full when its sweep comes. An erasure may wait for what that removes. */
final class RefusedSweepTest {
  private final Stage stage = Stage.of("a");
  private boolean flooding = true;

  @Test
  void whatItCouldNotRemoveGoesAtTheNextTick() {
    Machine<Node> host = stage.group.hosts("a").getFirst();
    PrimaryHandle shard = host.get().loop().shards().primaries().iterator().next();
    ByteString ofEndedSession = ServedShard.sessionMark(1).bytes();
    ByteString mark = ShardMark.newBuilder().setForgottenRequest(1).build().toByteString();
    stage.group.hosts("a").forEach(each -> each.sendLate(Duration.ofMillis(100)));
    host.submit(
        () -> {
          shard.commit(new Change.Mark(ofEndedSession, mark));
          flood(shard);
        });
    stage.run(31);
    assertThat(shard.head(ofEndedSession)).isEqualTo(mark);

    flooding = false;
    stage.run(35);

    assertThat(shard.serving()).as("no new primary has swept").isTrue();
    assertThat(shard.head(ofEndedSession)).isNull();
  }

  private void flood(PrimaryHandle shard) {
    var filler = new Change.Remove(ServedShard.sessionMark(2).bytes());
    while (flooding) {
      Async<Done> commit = shard.commit(filler);
      if (commit.refusal() != null) {
        return;
      }
      commit.always(() -> flood(shard));
    }
  }
}
