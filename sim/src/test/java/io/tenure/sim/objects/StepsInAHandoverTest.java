package io.tenure.sim.objects;

import static io.tenure.sim.objects.Exchanges.RACK;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Post;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Update;
import io.tenure.sim.world.SimNetwork;
import org.junit.jupiter.api.Test;

/** Calls from cluster a, while b inherits from c, where an owner is using its minute to save. */
class StepsInAHandoverTest {
  private final Stage stage = Stage.of("a", "b", "c");
  private final Exchanges story = new Exchanges(stage);

  @Test
  void anUpdateWithAnOldTagIsRefusedForCertain() {
    stage.put("c", RACK, "p", "first");
    Request.Builder update = updateOf("p");
    stage.put("c", RACK, "p", "second");
    retire();

    Failure refusal = stage.raw("a", update).getFailure();
    assertThat(refusal.getCode()).isEqualTo(ErrorCode.WRONG_VERSION);
    assertThat(refusal.getStepNotMade()).as("a mark for hosts alone").isFalse();
  }

  @Test
  void aPostToADeletedObjectIsRefusedForCertain() {
    stage.await(stage.client("c").delete(story.holding("c", RACK, "p", "first")));
    retire();

    assertThat(refusalOf(postTo("p", stage.world.wallMillis()))).isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void anUpdateOfAnObjectThatStillHasItsOwnerIsOwned() {
    retire();

    assertThat(refusalOf(updateOf("playing"))).isEqualTo(ErrorCode.OWNED);
  }

  @Test
  void theRetiredClustersOwnRefusalOfAPostIsNotHiddenByTheHeirs() {
    retire();

    Failure early =
        stage.raw("a", postTo("playing", stage.world.wallMillis() + 3_600_000)).getFailure();
    assertThat(early.getMessage()).contains("ahead of the receiver's clock");
  }

  @Test
  void aTryThatWasNeverSentHidesNoRefusal() {
    stage.put("c", RACK, "p", "first");
    Request.Builder update = updateOf("p");
    stage.darken("c");

    assertThat(refusalOf(update)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void anUpdateWhoseAnswerIsLostStaysUnknownUntilItsRepeat() {
    stage.put("c", RACK, "p", "first");
    retire();
    Request.Builder update = updateOf("p");
    SimNetwork.Fault unheard = story.drop(Exchanges.stepAnswerTo("a"));

    assertThat(refusalOf(update)).isEqualTo(ErrorCode.UNKNOWN);
    unheard.heal();
    stage.run(5);
    assertThat(stage.raw("a", update).getUpdated().getVersion()).isEqualTo(2);
  }

  @Test
  void aLookThatReachesOnlyTheHeirIsUnavailableAndNotOwned() {
    retire();
    story.drop(flight -> flight.from().cluster().equals("a") && flight.to().cluster().equals("c"));
    stage.run(8);

    assertThat(refusalOf(Request.newBuilder().setLook(Requests.name(RACK, "playing"))))
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private void retire() {
    stage.holdDeaf("c", RACK, "playing");
    stage.retire("a", "c", "b");
    stage.run(5);
  }

  private Request.Builder updateOf(String id) {
    String tag = stage.await(stage.client("a").look(RACK, id)).getTag();
    return Request.newBuilder()
        .setUpdate(Update.newBuilder().setOf(Requests.name(RACK, id)).setTag(tag).setKey("k"));
  }

  private static Request.Builder postTo(String id, long issuedAtMs) {
    var post = Post.newBuilder().setTo(Requests.name(RACK, id)).setKey("order");
    return Request.newBuilder().setPost(post.setIssuedAtMs(issuedAtMs));
  }

  private ErrorCode refusalOf(Request.Builder call) {
    Response answer = stage.raw("a", call);
    assertThat(answer.hasFailure()).isTrue();
    return answer.getFailure().getCode();
  }
}
