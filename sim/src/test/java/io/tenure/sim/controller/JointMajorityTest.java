package io.tenure.sim.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.controller.JointMajority;
import io.tenure.core.wire.VoterRun;
import io.tenure.core.wire.VoterView;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JointMajorityTest {
  /** Each is a voter's digit, a colon, and the voters that it knows. */
  private static List<VoterView> views(String... answers) {
    return Stream.of(answers)
        .map(
            answer -> {
              var view = VoterView.newBuilder().setSerial(answer.charAt(0));
              answer
                  .substring(2)
                  .chars()
                  .forEach(voter -> view.addVotersBuilder().setSerial(voter));
              return view.build();
            })
        .toList();
  }

  @Test
  void threeThatAreReplacingTwoDeadOnesNeedNotAgree() {
    assertThat(JointMajority.isAmong(views("1:12346", "2:1234", "3:12345"))).isTrue();
  }

  @Test
  void aMajorityOfTheOldVotersIsNoneIfOneOfItKnowsBetter() {
    assertThat(JointMajority.isAmong(views("1:123", "2:1234"))).isFalse();
    assertThat(JointMajority.isAmong(views("1:12345", "2:12345", "3:35678"))).isFalse();
  }

  @Test
  void oneThatKnowsOtherVotersSpoilsNothingForTheRest() {
    assertThat(JointMajority.isAmong(views("1:123", "2:123", "3:1234567"))).isTrue();
  }

  @Test
  void aVoterCountsOnce() {
    assertThat(JointMajority.isAmong(views("1:123", "1:123"))).isFalse();
  }

  @Test
  void thoseOfAnotherEraOrThatKnowOfOtherRestartsDoNotCountTogether() {
    List<VoterView> two = views("1:123", "2:123");
    VoterView.Builder rebuilt = two.getLast().toBuilder().setEra(2);
    VoterView.Builder restarted = two.getLast().toBuilder().addRuns(VoterRun.getDefaultInstance());

    assertThat(JointMajority.isAmong(two)).isTrue();
    assertThat(JointMajority.isAmong(List.of(two.getFirst(), rebuilt.build()))).isFalse();
    assertThat(JointMajority.isAmong(List.of(two.getFirst(), restarted.build()))).isFalse();
  }
}
