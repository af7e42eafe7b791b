package io.tenure.archive;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RestTest {
  private long nowMs;
  private final Rest rest = new Rest(() -> nowMs * 1_000_000);

  @Test
  void workTakesATenthOfTheTime() {
    for (int page = 0; page < 60; page++) {
      step(500);
    }
    nowMs = 299_000;
    assertThat(rest.isOver()).isFalse();
    nowMs = 300_000;
    assertThat(rest.isOver()).isTrue();
  }

  @Test
  void aWaitIsNoWork() {
    step(100);
    step(60_000);
    step(100);
    assertThat(rest.isOver()).isTrue();
  }

  private void step(long ms) {
    nowMs += ms;
    rest.noteStep();
  }
}
