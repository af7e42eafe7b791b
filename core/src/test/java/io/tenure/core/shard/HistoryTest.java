package io.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.wire.TermSpan;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryTest {
  private final History first = new History(List.of()).begin(10, 0, 0, false);

  @Test
  void logsAgreeUntilALaterTermTakesOver() {
    History successor = first.begin(20, 5, 5, false);
    assertThat(first.agreement(successor, 8)).isEqualTo(5);
    assertThat(successor.agreement(first, 8)).isEqualTo(5);
    assertThat(first.agreement(successor, 3)).isEqualTo(3);
  }

  @Test
  void rivalSuccessorsAgreeOnWhatBothKept() {
    assertThat(first.begin(20, 5, 5, false).agreement(first.begin(30, 7, 7, false), 100))
        .isEqualTo(5);
  }

  @Test
  void aTermThatWroteNothingLeavesNoTrace() {
    assertThat(first.begin(20, 5, 5, false).begin(30, 5, 5, false).spans())
        .extracting(TermSpan::getTerm)
        .containsExactly(10L, 30L);
  }

  @Test
  void unlessItMayHaveAcknowledgedItsStartingTail() {
    History history = first.begin(20, 3, 5, false).begin(30, 5, 5, true);
    assertThat(history.savedAfter(10)).isEqualTo(Ranges.NONE.plus(3, 5));
    assertThat(history.savedAfter(20)).isEqualTo(Ranges.NONE);
    assertThat(history.agreement(first, 9)).isEqualTo(5);
    assertThat(history.begin(40, 3, 5, false).spans()).hasSize(2);
  }

  @Test
  void aTrimmedHistoryVouchesOnlyForWhatItStillNames() {
    History whole = first.begin(20, 5, 5, false).begin(30, 9, 9, false);
    assertThat(whole.from(9).agreement(whole, 9)).isEqualTo(9);
    assertThat(whole.from(9).agreement(first, 5)).isZero();
  }
}
