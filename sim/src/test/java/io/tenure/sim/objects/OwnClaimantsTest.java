package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.IfOwned;
import io.tenure.protocol.wire.Request;
import io.tenure.sim.group.SimClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A claimant on the owner's own client, beside those on others. */
class OwnClaimantsTest {
  private final Stage stage = Stage.of("a");

  @Test
  void isNotPassedByALaterOne() {
    Holding owner = stage.hold("a", "inventory", "p");
    var earlier = stage.client("a").activate("inventory", "p", Claim.WAIT);
    stage.run(1);
    var later = stage.group.client("a").activate("inventory", "p", Claim.WAIT);
    stage.run(1);

    stage.await(stage.client("a").release(owner));
    stage.run(1);

    assertThat(earlier.isDone()).isTrue();
    assertThat(later.isDone()).isFalse();
  }

  @Test
  void norIsTheSecondOfTwo() {
    Holding owner = stage.hold("a", "inventory", "p");
    var first = stage.client("a").activate("inventory", "p", Claim.WAIT);
    first.whenDone(stage.client("a")::release, refusal -> {});
    var second = stage.client("a").activate("inventory", "p", Claim.WAIT);
    stage.run(1);
    var later = stage.group.client("a").activate("inventory", "p", Claim.WAIT);
    stage.run(1);

    stage.await(stage.client("a").release(owner));
    stage.run(1);

    assertThat(second.isDone()).isTrue();
    assertThat(later.isDone()).isFalse();
  }

  @Test
  void norIsATake() {
    Holding owner = stage.hold("a", "inventory", "p");
    var earlier = stage.client("a").activate("inventory", "p", Claim.TAKE);
    stage.world.runFor(Duration.ofMillis(500));
    var later = stage.group.client("a").activate("inventory", "p", Claim.TAKE);
    stage.run(10);

    assertThat(owner.isOwned()).isFalse();
    assertThat(earlier.now().isOwned()).isFalse();
    assertThat(later.now().isOwned()).isTrue();
  }

  @Test
  void allAreServedInTheOrderInWhichTheyCame() {
    Holding owner = stage.hold("a", "inventory", "p");
    List<SimClient> clients =
        List.of(stage.group.client("a"), stage.client("a"), stage.group.client("a"));
    var came = new ArrayList<Integer>();
    var served = new ArrayList<Integer>();
    for (int which : new int[] {0, 1, 1, 0, 2, 1, 0}) {
      int place = came.size();
      came.add(place);
      SimClient client = clients.get(which);
      client
          .activate("inventory", "p", Claim.WAIT)
          .whenDone(
              held -> {
                served.add(place);
                client.release(held);
              },
              _ -> {});
      stage.run(1);
    }
    stage.await(stage.client("a").release(owner));
    stage.run(1);

    assertThat(served).isEqualTo(came);
  }

  @Test
  void thePlaceOfOneThatNeverComesIsSoonGivenUp() {
    Hold owner = stage.holdDeaf("a", "inventory", "p");
    var other = stage.client("a").activate("inventory", "p", Claim.WAIT);
    stage.run(1);
    var successor = Activate.newBuilder().setIfOwned(IfOwned.WAIT).setQueuedMs(5_000);
    stage.raw("a", Request.newBuilder().setRelease(owner).setSuccessor(successor));
    stage.run(2);

    assertThat(other.succeeded()).isTrue();
  }
}
