package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Holding;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.ShardTerm;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A term may have its full number of members, and yet break the class's rules. */
class MisplacedDeleteTest {
  @Test
  void aDeleteIsRefusedLikeAWrite() {
    var stage = Stage.of("a");
    stage.put("a", "inventory", "p", "sword");
    Holding holding = stage.hold("a", "inventory", "p");
    var unmeetable = new ClassSpec("inventory", 3, false, List.of("host != h1"));
    stage.group.change("a", new ConfigChange.ApplyClasses(List.of(unmeetable)));
    stage.run(5);

    assertThat(stage.refusal(stage.client("a").delete(holding))).isEqualTo(ErrorCode.RULES_UNMET);
  }

  @Test
  void aRebuildCountsSuchATermAsOneThatCouldSave() {
    var term = ShardTerm.newBuilder().setReplicas(1).setUnmet("its disks are full");

    assertThat(Terms.canSave(term.addMembers(ShardMember.getDefaultInstance()).build())).isTrue();
  }
}
