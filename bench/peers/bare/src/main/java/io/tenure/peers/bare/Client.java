package io.tenure.peers.bare;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/** Offers the standard workload's calls and bytes, whether or not earlier ones were answered. */
final class Client {
  /** An activation, two writes and a release. */
  private static final int CALLS_PER_VISIT = 4;

  private static final int HEAD_BYTES = 130;
  private static final double ESCROW_SHARE = 0.15;

  /** Puts the p99 of an inventory at 16 times its median. */
  private static final double SIGMA = 1.192;

  private final List<Wire> primaries = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom();

  Client(List<Server> servers) throws IOException {
    for (Server server : servers) {
      Wire wire = server.admitClient();
      wire.readAnswers(() -> {});
      primaries.add(wire);
    }
  }

  /** Records, in microseconds from when it was due, each activation from {@code fromNanos} on. */
  void offer(double rate, long fromNanos, long toNanos, Histogram waits)
      throws InterruptedException {
    double gapNanos = 1e9 / rate / CALLS_PER_VISIT;
    for (long due = System.nanoTime();
        due - toNanos < 0;
        due += (long) (gapNanos * random.nextExponential())) {
      if (due - System.nanoTime() > 0) {
        primaries.forEach(Wire::flush);
      }
      while (due - System.nanoTime() > 0) {
        LockSupport.parkNanos(due - System.nanoTime());
      }
      long began = due;
      call(
          () -> {
            if (began - fromNanos >= 0) {
              waits.recordValue((System.nanoTime() - began) / 1000);
            }
          });
    }
    awaitAnswers();
  }

  private void call(Runnable granted) {
    Wire primary = primaries.get(random.nextInt(primaries.size()));
    switch (random.nextInt(CALLS_PER_VISIT)) {
      case 0 -> primary.call(HEAD_BYTES, stateBytes(), granted);
      case 1 -> primary.call(HEAD_BYTES, 0, () -> {});
      default -> primary.call(HEAD_BYTES + stateBytes(), 0, () -> {});
    }
  }

  private int stateBytes() {
    return random.nextDouble() < ESCROW_SHARE
        ? random.nextInt(300, 2048)
        : (int) Math.min(1536 * Math.exp(SIGMA * random.nextGaussian()), Wire.MOST_BYTES);
  }

  private void awaitAnswers() throws InterruptedException {
    var last = new CountDownLatch(primaries.size());
    for (Wire primary : primaries) {
      primary.call(HEAD_BYTES, 0, last::countDown);
      primary.flush();
    }
    last.await();
  }
}
