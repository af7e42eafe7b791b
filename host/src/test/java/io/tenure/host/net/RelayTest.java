package io.tenure.host.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RelayTest {
  private static final int MIB = 1 << 20;
  private static final int TASKS = 1_000;
  private static final int STALLS = 20;

  private final CompletableFuture<Boolean> done = new CompletableFuture<>();
  @AutoClose private final Loop from = new Loop("from", done::completeExceptionally);
  @AutoClose private final Loop to = new Loop("to", done::completeExceptionally);

  /** Otherwise a call that came after a stall would be judged by a lease from before it. */
  @Test
  void noTaskSeesATimeFromBeforeItWasPassed() {
    var time = new AtomicLong();
    var afterEachReading = new AtomicReference<Runnable>(() -> {});
    LongSupplier stalling =
        () -> {
          long reading = time.get();
          afterEachReading.get().run();
          return reading;
        };
    var ahead = new CopyOnWriteArrayList<Long>();
    try (var stalled = new Loop("stalled", done::completeExceptionally, stalling, null)) {
      var relay = new Relay(from, stalled);
      afterEachReading.set(
          () -> {
            long passedAt = time.incrementAndGet();
            if (passedAt > STALLS) {
              return;
            }
            Runnable task =
                () -> {
                  ahead.add(stalled.nowNanos() - passedAt);
                  if (passedAt == STALLS) {
                    done.complete(true);
                  }
                };
            var sent = new CompletableFuture<Boolean>();
            from.execute(
                () -> {
                  relay.pass(0, task);
                  from.soon(() -> sent.complete(true));
                });
            sent.join();
          });
      stalled.execute(() -> {});
      done.join();
    }
    assertThat(ahead).hasSize(STALLS).allMatch(nanos -> nanos >= 0);
  }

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
