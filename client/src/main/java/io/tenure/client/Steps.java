package io.tenure.client;

import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Runs live objects' steps on a few threads. The game's stages run there too, and may block, even
 * for another step. So the threads are doubled whenever steps wait and hardly any ends.
 */
final class Steps implements Executor {
  private static final int USUAL_THREADS = 16;

  private final Listeners line;
  private final Consumer<Runnable> later;
  private int threads = USUAL_THREADS;
  private int open;
  private int endedLately;
  private boolean watching;

  Steps(Executor threads, Consumer<Runnable> later) {
    line = new Listeners(USUAL_THREADS, threads, later);
    this.later = later;
  }

  @Override
  public void execute(Runnable step) {
    noteBegun();
    line.run(
        () -> {
          try {
            step.run();
          } finally {
            noteEnded();
          }
        });
  }

  private synchronized void noteBegun() {
    open++;
    watchIfAnyWaits();
  }

  private synchronized void noteEnded() {
    endedLately++;
    if (--open < USUAL_THREADS && threads > USUAL_THREADS) {
      allow(USUAL_THREADS);
    }
  }

  private void watchIfAnyWaits() {
    if (open > threads && !watching) {
      watching = true;
      endedLately = 0;
      later.accept(this::growIfStuck);
    }
  }

  private synchronized void growIfStuck() {
    watching = false;
    if (open > threads && endedLately < threads) {
      allow(2 * threads);
    }
    watchIfAnyWaits();
  }

  private void allow(int count) {
    threads = count;
    line.allow(count);
  }
}
