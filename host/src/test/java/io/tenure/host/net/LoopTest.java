package io.tenure.host.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoopTest {
  private final CompletableFuture<Throwable> bug = new CompletableFuture<>();
  @AutoClose private final Loop loop = new Loop(bug::complete);

  @Test
  void theTimeForWhichTheMachineWasSuspendedHasPassed() {
    var slept = new AtomicLong();
    try (var suspended = new Loop("suspended", bug::complete, slept::get, null)) {
      long before = suspended.nowNanos();
      slept.set(3_600_000_000_000L);
      assertThat(suspended.nowNanos() - before).isEqualTo(slept.get());
    }
  }

  @Test
  void theClockStandsStillWithinATaskButOnlyForThatTask() {
    var clock = new AtomicLong();
    try (var timed = new Loop("timed", bug::complete, clock::get, null)) {
      Supplier<List<Long>> task =
          () -> {
            clock.addAndGet(10);
            long elsewhere = CompletableFuture.supplyAsync(timed::nowNanos).join();
            return List.of(timed.nowNanos(), elsewhere, timed.freshNanos(), timed.nowNanos());
          };
      assertThat(CompletableFuture.supplyAsync(task, timed).join())
          .containsExactly(0L, 10L, 10L, 10L);
      clock.set(100);
      assertThat(CompletableFuture.supplyAsync(timed::nowNanos, timed).join()).isEqualTo(100);
    }
  }

  @Test
  void anExceptionInATimerIsReportedAsABug() {
    var thrown = new IllegalStateException();
    loop.execute(
        () ->
            loop.after(
                1,
                () -> {
                  throw thrown;
                }));
    assertThat(bug.join()).isSameAs(thrown);
  }

  @Test
  void workForALoopThatHasClosedIsDroppedAndItsSenderGoesOn() {
    var closed = new Loop("closed", bug::complete);
    closed.close();
    var wentOn = new CompletableFuture<String>();
    loop.execute(
        () -> {
          closed.execute(() -> wentOn.complete("ran"));
          closed.soon(() -> wentOn.complete("ran"));
          wentOn.complete("went on");
        });
    assertThat(CompletableFuture.anyOf(wentOn, bug).join()).isEqualTo("went on");
  }

  @Test
  void aComputationLeavesTheThreadFreeAndItsResultComesBackToIt() {
    var loopsThread = new CompletableFuture<Thread>();
    var back = new CompletableFuture<Boolean>();
    loop.execute(
        () -> {
          loop.elsewhere(
              loopsThread::join, thread -> back.complete(thread.equals(Thread.currentThread())));
          loop.after(1, () -> loopsThread.complete(Thread.currentThread()));
        });
    assertThat(back.join()).isTrue();
  }

  @Test
  void anExceptionInAComputationIsReportedAsABug() {
    loop.execute(() -> loop.elsewhere(() -> Integer.parseInt("x"), _ -> {}));
    assertThat(bug.join()).isInstanceOf(NumberFormatException.class);
  }

  @Test
  void workPutOffRunsAfterItsCallerAndACancelledTimerNever() {
    var order = new ArrayList<String>();
    var done = new CompletableFuture<List<String>>();
    loop.execute(
        () -> {
          loop.after(0, () -> order.add("cancelled")).cancel();
          loop.soon(() -> order.add("soon"));
          loop.after(1, () -> loop.soon(() -> done.complete(order)));
          order.add("caller");
        });
    assertThat(done.join()).containsExactly("caller", "soon");
  }
}
