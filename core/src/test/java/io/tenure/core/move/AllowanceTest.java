package io.tenure.core.move;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AllowanceTest {
  @Test
  void workThatCostsMoreThanCanBeSavedUpGoesAndIsPaidForAfterwards() {
    var allowance = new Allowance();

    assertThat(allowance.tryOverspend(1_000)).isTrue();

    int earned = 0;
    for (; !allowance.tryOverspend(1_000); earned++) {
      allowance.earn();
    }
    assertThat(earned).isEqualTo(1_000 - 256 + 1);
  }
}
