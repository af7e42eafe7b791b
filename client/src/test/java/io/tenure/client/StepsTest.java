package io.tenure.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class StepsTest {
  private final Queue<Runnable> threads = new ArrayDeque<>();
  private final Queue<Runnable> timers = new ArrayDeque<>();
  private final Steps steps = new Steps(threads::add, timers::add);

  @Test
  void aBurstThatMovesSharesFewThreads() {
    burst();
    steps.execute(() -> timers.remove().run());
    burst();
    threads.element().run();
    assertThat(threads).hasSize(16);
  }

  @Test
  void oneThatStandsStillGetsMoreUntilItIsOver() {
    burst();
    timers.remove().run();
    timers.remove().run();
    assertThat(threads).hasSize(64);
    while (!threads.isEmpty()) {
      threads.remove().run();
    }
    burst();
    assertThat(threads).hasSize(16);
  }

  private void burst() {
    for (int i = 0; i < 1_000; i++) {
      steps.execute(() -> {});
    }
  }
}
