package io.tenure.bench;

import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Times cycles through the Java client as a game server makes them. Every grant is checked. */
public final class ClientBench {
  private static final Duration WARM_UP = Duration.ofSeconds(2);
  private static final Duration MEASURED = Duration.ofSeconds(4);
  private static final Claim CLAIM = Claim.WAIT.orCreate();
  private static final int MANY = 1_000;
  private static final int RIVALS = 16;

  private ClientBench() {}

  /** Takes a host's address. */
  public static void main(String[] args) {
    List<Tenure> rivals = Stream.generate(() -> Tenure.connect(args[0])).limit(RIVALS).toList();
    Tenure one = rivals.getFirst();
    List<String> figures =
        List.of(
            measure("asyncMany", MANY, i -> new Worker(one, "many-" + i).async()),
            measure("blockingMany", MANY, i -> new Worker(one, "many-" + i).blocking()),
            measure("asyncOne", 1, _ -> new Worker(one, "one").async()),
            measure("blockingOne", 1, _ -> new Worker(one, "one").blocking()),
            measure("hotObject", RIVALS, i -> new Worker(rivals.get(i), "hot").async()));
    rivals.forEach(Tenure::close);
    System.out.println("{" + String.join(", ", figures) + "}");
  }

  private static String measure(
      String name, int workers, IntFunction<CompletableFuture<List<Long>>> start) {
    List<Long> nanos =
        IntStream.range(0, workers).mapToObj(start).toList().stream()
            .flatMap(worker -> worker.join().stream())
            .sorted()
            .toList();
    return String.format(
        Locale.ROOT,
        "\"%s\": {\"cyclesPerSecond\": %d, \"cycleP50Ms\": %f, \"cycleP99Ms\": %f}",
        name,
        nanos.size() / MEASURED.toSeconds(),
        nanos.get(nanos.size() / 2) / 1e6,
        nanos.get(nanos.size() * 99 / 100) / 1e6);
  }

  /** Cycles one object until its time is up, and gives how long each measured cycle took. */
  private static final class Worker {
    private final Tenure tenure;
    private final String id;
    private final long measuredFrom = System.nanoTime() + WARM_UP.toNanos();
    private final List<Long> nanos = new ArrayList<>();
    private final CompletableFuture<List<Long>> result = new CompletableFuture<>();
    private long written;

    Worker(Tenure tenure, String id) {
      this.tenure = tenure;
      this.id = id;
    }

    CompletableFuture<List<Long>> blocking() {
      return CompletableFuture.supplyAsync(
          () -> {
            long began;
            do {
              began = System.nanoTime();
              Owned owned = tenure.activate("inventory", id, CLAIM);
              owned.write(checkAndAdvance(owned));
              owned.release();
            } while (goesOnAfter(began));
            return nanos;
          },
          Thread::startVirtualThread);
    }

    CompletableFuture<List<Long>> async() {
      long began = System.nanoTime();
      var _ =
          tenure
              .activateAsync("inventory", id, CLAIM)
              .thenCompose(
                  owned ->
                      owned
                          .writeAsync(checkAndAdvance(owned))
                          .thenCompose(_ -> owned.releaseAsync()))
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      result.completeExceptionally(failure);
                    } else if (goesOnAfter(began)) {
                      var _ = async();
                    } else {
                      result.complete(nanos);
                    }
                  });
      return result;
    }

    private byte[] checkAndAdvance(Owned owned) {
      long version = owned.version();
      if (version < written || (version > 0 && !Arrays.equals(owned.state(), state(version)))) {
        throw new AssertionError("WRONG: " + id + " at version " + version + " after " + written);
      }
      written = version + 1;
      return state(written);
    }

    private byte[] state(long version) {
      return ByteBuffer.allocate(1024).putLong(version).putInt(id.hashCode()).array();
    }

    private boolean goesOnAfter(long began) {
      if (began - measuredFrom >= 0) {
        nanos.add(System.nanoTime() - began);
      }
      return System.nanoTime() - measuredFrom < MEASURED.toNanos();
    }
  }
}
