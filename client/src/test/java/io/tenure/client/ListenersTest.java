package io.tenure.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.net.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ListenersTest {
  private final List<Runnable> threads = new ArrayList<>();
  private final List<Runnable> timers = new ArrayList<>();
  private final AtomicInteger told = new AtomicInteger();
  private final Listeners listeners = new Listeners(256, this::startThread, timers::add);
  private int threadLimit = Integer.MAX_VALUE;

  @Test
  void manyListenersShareABoundedNumberOfThreads() {
    for (int each = 0; each < 1_500; each++) {
      listeners.run(told::incrementAndGet);
    }
    assertThat(threads).hasSize(256);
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

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void noOwnerThatIsAskedToSaveWaitsBehindOtherListeners() {
    var loop = new EventLoop(null);
    var bridge = new Bridge(loop);
    var allBlocked = new Phaser(601);
    for (int each = 0; each < 600; each++) {
      bridge.tellWanted(allBlocked::arriveAndAwaitAdvance);
    }
    assertThat(allBlocked.arriveAndAwaitAdvance()).isOne();
    loop.close();
  }

  private void startThread(Runnable work) {
    if (threads.size() >= threadLimit) {
      throw new OutOfMemoryError("unable to create native thread");
    }
    threads.add(work);
  }
}
