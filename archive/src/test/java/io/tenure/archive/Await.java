package io.tenure.archive;

import java.time.Duration;

final class Await {
  private Await() {}

  static void until(Runnable assertion) throws InterruptedException {
    long deadline = System.nanoTime() + Duration.ofSeconds(90).toNanos();
    while (true) {
      try {
        assertion.run();
        return;
      } catch (AssertionError notYet) {
        if (System.nanoTime() - deadline > 0) {
          throw notYet;
        }
        Thread.sleep(200);
      }
    }
  }
}
