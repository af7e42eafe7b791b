package io.tenure.host.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RelayTest {
  private static final int MIB = 1 << 20;
  private static final int TASKS = 1_000;

  private final CompletableFuture<Boolean> done = new CompletableFuture<>();
  @AutoClose private final Loop from = new Loop("from", done::completeExceptionally);
  @AutoClose private final Loop to = new Loop("to", done::completeExceptionally);

  @Test
  void tasksKeepTheirOrderAndTheSenderNeverWaitsForAStuckReceiver() {
    var relay = new Relay(from, to);
    var order = new ArrayList<Integer>();
    var stuck = new CompletableFuture<Void>();
    to.execute(stuck::join);
    for (int i = 0; i < TASKS; i++) {
      int number = i;
      CompletableFuture.runAsync(() -> relay.pass(MIB, () -> order.add(number)), from).join();
    }
    assertThat(CompletableFuture.supplyAsync(relay::untakenBytes, from).join())
        .isGreaterThan((long) TASKS * MIB);
    stuck.complete(null);
    from.execute(() -> relay.pass(0, () -> done.complete(true)));
    done.join();
    assertThat(CompletableFuture.supplyAsync(relay::untakenBytes, from).join()).isZero();
    assertThat(order).isEqualTo(IntStream.range(0, TASKS).boxed().toList());
  }
}
