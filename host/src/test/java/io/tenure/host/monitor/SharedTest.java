package io.tenure.host.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.rpc.Async;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedTest {
  private final List<Async<String>> runs = new ArrayList<>();
  private long nowNanos = -5;
  private final Shared<String> shared =
      new Shared<>(
          () -> nowNanos,
          Duration.ofNanos(10),
          () -> {
            runs.add(new Async<>());
            return runs.getLast();
          });

  @Test
  void worksAgainOnlyWhenTheResultIsDoneAndStale() {
    Async<String> first = shared.get();
    first.complete("first");
    nowNanos += 9;
    assertThat(shared.get()).isSameAs(first);

    nowNanos += 1;
    Async<String> second = shared.get();
    nowNanos += 100;
    assertThat(shared.get()).isSameAs(second);
    assertThat(runs).hasSize(2);
  }

  @Test
  void boundsThoseWhoWait() {
    for (int i = 0; i < 100; i++) {
      assertThat(shared.get().isDone()).isFalse();
    }
    assertThatThrownBy(() -> shared.get().now()).hasMessageContaining("too many");
  }
}
