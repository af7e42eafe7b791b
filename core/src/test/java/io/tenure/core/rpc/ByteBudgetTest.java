package io.tenure.core.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.protocol.wire.ErrorCode;
import org.junit.jupiter.api.Test;

class ByteBudgetTest {
  private final ByteBudget budget = new ByteBudget(1, "states");

  @Test
  void aLargeCallIsNotStartedUntilAnEarlierOneEndsAndASmallOneAlwaysIs() {
    Async<Done> open = budget.spend(1 << 20, Async::new);
    assertThatThrownBy(
            () ->
                budget.spend(
                    5_000,
                    () -> {
                      throw new AssertionError("started");
                    }))
        .hasMessageContaining("1 MiB of states");
    assertThat(budget.spend(4_096, () -> Async.DONE).isDone()).isTrue();

    open.refuse(new Refusal(ErrorCode.UNKNOWN, "no answer"));
    assertThat(budget.spend(1 << 20, () -> Async.DONE).isDone()).isTrue();
  }
}
