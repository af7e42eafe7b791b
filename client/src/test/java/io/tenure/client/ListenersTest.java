package io.tenure.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ListenersTest {
  private final List<Runnable> threads = new ArrayList<>();
  private final List<Runnable> timers = new ArrayList<>();
  private final AtomicInteger told = new AtomicInteger();
  private final Listeners listeners = new Listeners(this::startThread, timers::add);
  private int threadLimit = Integer.MAX_VALUE;

  @Test
  void manyListenersShareABoundedNumberOfThreads() {
    for (int each = 0; each < 1_500; each++) {
      listeners.run(told::incrementAndGet);
    }
    assertThat(threads).hasSize(Listeners.MAX_THREADS);
    threads.forEach(Runnable::run);
    assertThat(told).hasValue(1_500);
  }

  @Test
  void aListenerForWhichNoThreadCanBeStartedRunsOnceOneCan() {
    threadLimit = 0;
    listeners.run(told::incrementAndGet);
    threadLimit = 1;
    timers.remove(0).run();
    threads.forEach(Runnable::run);
    assertThat(told).hasValue(1);
  }

  private void startThread(Runnable work) {
    if (threads.size() >= threadLimit) {
      throw new OutOfMemoryError("unable to create native thread");
    }
    threads.add(work);
  }
}
