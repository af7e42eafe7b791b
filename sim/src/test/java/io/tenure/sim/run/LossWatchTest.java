package io.tenure.sim.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.check.Call;
import io.tenure.check.Call.Op;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A delete under epoch 5 has ended with no answer. */
class LossWatchTest {
  private static final Call DELETE = call(Op.DELETE, 5, 10).ended(20, Call.UNKNOWN);

  @Test
  void itMayHaveHappened() {
    assertThat(mayHaveDeleted(call(Op.WRITE, 5, 0), call(Op.RELEASE, 5, 30))).isTrue();
  }

  @Test
  void soItMayIfTheNameBeganAgain() {
    assertThat(mayHaveDeleted(call(Op.ACTIVATE, 7, 50), call(Op.ACTIVATE, 6, 30).with(0, 0)))
        .isTrue();
  }

  @Test
  void butNotIfTheNextOwnerGotAState() {
    assertThat(mayHaveDeleted(call(Op.ACTIVATE, 6, 30))).isFalse();
  }

  @Test
  void norIfItsOwnerWentOn() {
    assertThat(mayHaveDeleted(call(Op.WRITE, 5, 30))).isFalse();
    assertThat(mayHaveDeleted(call(Op.READ, 5, 30))).isFalse();
  }

  @Test
  void norIfASaveEndedItsEpoch() {
    assertThat(mayHaveDeleted(call(Op.WRITE, 5, 15).releasing(true))).isFalse();
  }

  private static boolean mayHaveDeleted(Call... others) {
    return LossWatch.mayHaveDeleted(DELETE, List.of(others));
  }

  private static Call call(Op op, long epoch, long startUs) {
    return Call.begin(op, "inventory", "p", 1, startUs)
        .under(epoch)
        .with(1, 1)
        .ended(startUs + 1, Call.OK);
  }
}
