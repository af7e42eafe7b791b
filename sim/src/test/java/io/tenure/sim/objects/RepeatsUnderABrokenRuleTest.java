package io.tenure.sim.objects;

import static io.tenure.sim.objects.Exchanges.RACK;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Holding;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.wire.TransferStep;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Update;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A change that is under way as a strict rule takes effect commits, but does not count. Its record
 * does not show that, so no repeat may be acknowledged while the replicas break the rule.
 */
class RepeatsUnderABrokenRuleTest {
  private final Stage stage = Stage.of("a", "b");
  private final Exchanges story = new Exchanges(stage);

  @Test
  void theRepeatOfAnUpdateWaitsForTheRulesWhileALookIsServed() {
    stage.put("b", RACK, "p", "sword");
    String tag = stage.await(stage.client("b").look(RACK, "p")).getTag();
    var update =
        Request.newBuilder()
            .setUpdate(Update.newBuilder().setOf(Requests.name(RACK, "p")).setTag(tag).setKey("k"));
    stage.raw("b", update);

    rules("host != b/h1");
    assertThat(stage.raw("b", update).getFailure().getCode()).isEqualTo(ErrorCode.RULES_UNMET);
    assertThat(story.look("b", RACK, "p")).isEmpty();
    rules();
    assertThat(stage.raw("b", update).getUpdated().getVersion()).isEqualTo(2);
  }

  @Test
  void theRepeatOfAPostWaitsForTheRules() {
    stage.put("b", RACK, "p", "sword");
    long ordered = stage.world.wallMillis();
    story.post("b", RACK, "p", "order", ordered);

    rules("host != b/h1");
    assertThat(story.post("b", RACK, "p", "order", ordered)).isEqualTo("UNKNOWN");
    rules();
    assertThat(story.post("b", RACK, "p", "order", ordered)).isEqualTo("repeat");
  }

  /** A letter is not sent to an excluded primary at all, so each host has a turn. */
  @ParameterizedTest
  @ValueSource(strings = {"h1", "h2", "h3"})
  void aSenderKeepsItsLetterUntilTheReceiverIsWithinTheRules(String excluded) {
    stage.put("b", RACK, "to", "");
    Holding from = story.holding("a", RACK, "from", "sword");
    SimNetwork.Fault onlyBooked = story.drop(Exchanges.step(TransferStep.KindCase.DELIVER));
    stage.await(story.give("a", from, "to"));
    stage.run(2);
    SimNetwork.Fault unheard = story.drop(Exchanges.stepAnswerTo("a"));
    onlyBooked.heal();
    stage.run(15);
    assertThat(story.inbox("b", stage.hold("b", RACK, "to"))).containsExactly("sword");

    rules("host != b/" + excluded);
    unheard.heal();
    stage.run(60);
    var hold = Hold.newBuilder().setClassName(RACK).setId("from").setEpoch(from.epoch());
    hold.setSession(stage.await(stage.client("a").session()));
    var delete = Request.newBuilder().setDelete(hold);
    assertThat(stage.raw("a", delete).getFailure().getMessage()).contains("under way");
    rules();
    stage.run(60);
    assertThat(stage.raw("a", delete).hasDone()).isTrue();
  }

  private void rules(String... rules) {
    var spec = new ClassSpec(RACK, 3, false, List.of(rules));
    stage.group.change("a", new ConfigChange.ApplyClasses(List.of(spec)));
    stage.run(5);
  }
}
