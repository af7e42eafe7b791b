package io.tenure.bench;

import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import java.time.Instant;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Mints objects that all fall due at once. Its arguments are their number, that time in
 * milliseconds since 1970, and one cluster's hosts.
 */
public final class DueBench {
  private static final int AT_ONCE = 1000;

  private DueBench() {}

  public static void main(String[] args) {
    Instant due = Instant.ofEpochMilli(Long.parseLong(args[1]));
    var room = new Semaphore(AT_ONCE);
    var failure = new AtomicReference<Throwable>();
    try (Tenure tenure = Tenure.connect(args[2].split(",", -1))) {
      for (int left = Integer.parseInt(args[0]); left > 0 && failure.get() == null; left--) {
        room.acquireUninterruptibly();
        var _ =
            tenure
                .mintAsync("inventory", new byte[100], due)
                .thenCompose(Owned::releaseAsync)
                .whenComplete(
                    (_, thrown) -> {
                      failure.compareAndSet(null, thrown);
                      room.release();
                    });
      }
      room.acquireUninterruptibly(AT_ONCE);
    }
    if (failure.get() != null) {
      throw new IllegalStateException(failure.get());
    }
  }
}
