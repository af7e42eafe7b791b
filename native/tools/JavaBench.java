import io.tenure.client.Claim;
import io.tenure.client.Tenure;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The cycles of bench.cpp, through the Java client. It takes HOSTS AT_ONCE BYTES, and needs the
 * client's jars on its class path.
 */
class JavaBench {
  private static final AtomicLong calls = new AtomicLong();
  private static volatile boolean stopping;
  private static final Executor game =
      new ForkJoinPool(1, ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, true);

  public static void main(String[] args) throws InterruptedException {
    try (var tenure = Tenure.connect(args[0].split(","))) {
      byte[] state = new byte[Integer.parseInt(args[2])];
      for (int i = 0; i < Integer.parseInt(args[1]); i++) {
        cycle(tenure, state.length + "-" + i, state);
      }
      // Long enough for the compiler's threads to have finished.
      Thread.sleep(10_000);
      calls.set(0);
      Duration before = cpu();
      Thread.sleep(4_000);
      long made = calls.get();
      System.out.printf(
          "%d calls/s, %.1f us of CPU a call%n",
          made / 4, cpu().minus(before).toNanos() / 1e3 / made);
      stopping = true;
    }
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private static void cycle(Tenure tenure, String id, byte[] state) {
    tenure
        .activateAsync("inventory", id, Claim.WAIT.orCreate())
        .thenComposeAsync(
            owned -> owned.writeAsync(state).thenComposeAsync(saved -> owned.releaseAsync(), game),
            game)
        .whenCompleteAsync(
            (released, failure) -> {
              if (failure == null) {
                calls.addAndGet(3);
                cycle(tenure, id, state);
              } else if (!stopping) {
                failure.printStackTrace();
                Runtime.getRuntime().halt(1);
              }
            },
            game);
  }
}
