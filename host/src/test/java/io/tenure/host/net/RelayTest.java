package io.tenure.host.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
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
  void tasksKeepTheirOrderAndTheSenderStaysWithinItsLead() {
    var relay = new Relay(from, to, 4 * MIB);
    var passed = new AtomicInteger();
    var order = new ArrayList<Integer>();
    var leads = new ArrayList<Integer>();
    from.execute(
        () -> {
          for (int i = 0; i < TASKS; i++) {
            int number = i;
            relay.pass(
                MIB,
                () -> {
                  order.add(number);
                  leads.add(passed.get() - number);
                });
            passed.incrementAndGet();
          }
          relay.pass(0, () -> done.complete(true));
        });
    done.join();
    assertThat(order).isEqualTo(IntStream.range(0, TASKS).boxed().toList());
    assertThat(leads).allMatch(lead -> lead <= 4);
  }
}
