package io.tenure.cli.data;

import java.time.Duration;
import java.util.function.Consumer;

/** Passes on a line of progress every two seconds, and drops those between. */
public final class Ticker implements Consumer<String> {
  private static final long PERIOD_NANOS = Duration.ofSeconds(2).toNanos();

  private final Consumer<String> out;
  private long lastNanos = System.nanoTime();

  public Ticker(Consumer<String> out) {
    this.out = out;
  }

  @Override
  public void accept(String line) {
    if (System.nanoTime() - lastNanos >= PERIOD_NANOS) {
      lastNanos = System.nanoTime();
      out.accept(line);
    }
  }
}
