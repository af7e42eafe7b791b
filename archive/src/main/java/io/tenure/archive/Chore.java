package io.tenure.archive;

import io.tenure.cli.CommandFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;

/** A step that a thread repeats until it is closed. A failure is told once, and tried again. */
final class Chore implements AutoCloseable {
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(2);

  private final Thread thread;
  private volatile boolean closed;

  interface Step {
    /** Gives the time to wait before the next. */
    Duration run() throws IOException, InterruptedException;
  }

  /** An {@link Error} ends it, and goes to {@code fatal}: a class that failed to load stays so. */
  Chore(String name, Consumer<String> log, Consumer<Throwable> fatal, Step step) {
    // An interrupt ends a virtual thread's wait for a socket too.
    thread =
        Thread.ofVirtual()
            .name(name)
            .uncaughtExceptionHandler((_, error) -> fatal.accept(error))
            .start(() -> repeat(name, log, step));
  }

  private void repeat(String name, Consumer<String> log, Step step) {
    String trouble = "";
    try {
      while (!closed) {
        Duration wait = AFTER_FAILURE;
        String now = "";
        try {
          wait = step.run();
        } catch (IOException | RuntimeException failure) {
          now =
              failure instanceof CommandFailure
                  ? String.valueOf(failure.getMessage())
                  : failure.toString();
        }
        if (!now.equals(trouble) && !closed) {
          log.accept(name + ": " + (now.isEmpty() ? "goes on" : now));
        }
        trouble = now;
        Thread.sleep(wait);
      }
    } catch (InterruptedException closing) {
      // Every step may be cut short.
    }
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }

  void awaitEnd() throws InterruptedException {
    thread.join();
  }
}
