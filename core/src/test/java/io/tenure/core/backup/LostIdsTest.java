package io.tenure.core.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.rpc.Refusal;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LostIdsTest {
  @ParameterizedTest
  @CsvSource({"0, 0f, 31", "0, 0f, 33", "0, xy, 32", "0, f, 63", "-1, 0f, 32", "65536, 0f, 32"})
  void malformedDigestsAreRefused(int lastList, String digits, int times) {
    var damaged = new LostIds.Damaged(lastList, List.of(digits.repeat(times)), null);
    var lost = new LostIds("escrow", "1", List.of(1), "0 100", null, damaged);

    assertThatThrownBy(() -> lost.covers("p"))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("lost ids are not as a backup has them");
  }
}
