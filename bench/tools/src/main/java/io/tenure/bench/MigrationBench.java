package io.tenure.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import io.tenure.client.TenureException;
import io.tenure.protocol.wire.ErrorCode;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Changes the format of every save from one region, while some players are online. Its arguments
 * are the number of saves, and each cluster's hosts.
 */
public final class MigrationBench {
  private static final String CLASS = "inventory";
  private static final int AT_ONCE = 1000;
  private static final int ONLINE = 300;

  private final int saves;
  private final List<Tenure> regions;

  private MigrationBench(int saves, List<Tenure> regions) {
    this.saves = saves;
    this.regions = regions;
  }

  public static void main(String[] args) {
    List<Tenure> regions =
        Stream.of(args).skip(1).map(hosts -> Tenure.connect(hosts.split(",", -1))).toList();
    new MigrationBench(Integer.parseInt(args[0]), regions).run();
  }

  private void run() {
    forEach(i -> claim(i).thenCompose(save -> save.writeAndReleaseAsync(state(i, "old"))));
    var disturbed = new AtomicInteger();
    List<Owned> online = IntStream.range(0, ONLINE).mapToObj(i -> claim(i).join()).toList();
    online.forEach(player -> player.onWanted(disturbed::incrementAndGet));

    var skipped = new AtomicInteger();
    long began = System.nanoTime();
    forEach(i -> migrate(i, skipped));
    double seconds = (System.nanoTime() - began) / 1e9;
    long evicted = online.stream().filter(player -> !player.isOwned()).count();
    int told = disturbed.get();
    online.forEach(Owned::close);

    var moved = new AtomicInteger();
    var wrong = new AtomicInteger();
    forEach(
        i ->
            claim(i)
                .thenCompose(
                    save -> {
                      byte[] expected = state(i, i < ONLINE ? "old" : "old, migrated");
                      moved.addAndGet(save.roamed() ? 1 : 0);
                      wrong.addAndGet(Arrays.equals(save.state(), expected) ? 0 : 1);
                      return save.releaseAsync();
                    }));
    System.out.printf(
        "%d saves in %.1f s: %s were owned, %s moved, %s wrong; %d owners told, %d evicted%n",
        saves, seconds, skipped, moved, wrong, told, evicted);
    System.exit(moved.get() + wrong.get() + told + evicted == 0 ? 0 : 1);
  }

  private CompletableFuture<?> migrate(int save, AtomicInteger skipped) {
    return regions
        .getFirst()
        .updateAsync(
            CLASS, "save" + save, old -> (new String(old, UTF_8) + ", migrated").getBytes(UTF_8))
        .handle(
            (made, thrown) -> {
              if (thrown == null) {
                return 0;
              } else if (thrown.getCause() instanceof TenureException refused
                  && refused.code() == ErrorCode.OWNED) {
                return skipped.incrementAndGet();
              }
              throw new IllegalStateException(thrown);
            });
  }

  private CompletableFuture<Owned> claim(int save) {
    return regions
        .get(save % regions.size())
        .activateAsync(CLASS, "save" + save, Claim.FAIL.orCreate());
  }

  private static byte[] state(int save, String format) {
    return (save + " " + "x".repeat(500) + " " + format).getBytes(UTF_8);
  }

  private void forEach(IntFunction<CompletableFuture<?>> call) {
    var room = new Semaphore(AT_ONCE);
    var failure = new AtomicReference<Throwable>();
    for (int i = 0; i < saves && failure.get() == null; i++) {
      room.acquireUninterruptibly();
      var _ =
          call.apply(i)
              .whenComplete(
                  (_, thrown) -> {
                    failure.compareAndSet(null, thrown);
                    room.release();
                  });
    }
    room.acquireUninterruptibly(AT_ONCE);
    if (failure.get() != null) {
      throw new IllegalStateException(failure.get());
    }
  }
}
