package io.tenure.peers.floor;

import io.tenure.peers.common.Scratch;
import io.tenure.peers.common.Tool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "run floor",
    description = "Measures two loopback round trips plus a synced append.")
final class Main extends Tool {
  record Result(int writers, int bytes, long samples, double p50Ms, double p99Ms, double p999Ms) {}

  @Option(
      names = "--writers",
      description = "How many files are synced at once: one for each host that shares the disk.")
  int writers = 3;

  @Option(names = "--bytes", description = "The size of each message and append.")
  int bytes = 1024;

  static void main(String[] args) {
    new Main().runAndExit(args);
  }

  @Override
  protected Object measure(Duration warmUp, Duration span) throws Exception {
    require(writers >= 1 && writers <= 1000, "--writers must be from 1 to 1000");
    require(bytes >= 1 && bytes <= 1 << 20, "--bytes must be from 1 to 1048576");
    var waits = new Histogram(3);
    try (Scratch scratch = Scratch.under(dir);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      var chains = new ArrayList<Callable<Histogram>>();
      for (int i = 0; i < writers; i++) {
        var chain = new Chain(scratch.path().resolve("log-" + i), bytes, threads);
        chains.add(() -> chain.measure(warmUp, span));
      }
      for (Future<Histogram> one : threads.invokeAll(chains)) {
        waits.add(one.get());
      }
    }
    return new Result(
        writers,
        bytes,
        waits.getTotalCount(),
        waits.getValueAtPercentile(50) / 1e3,
        waits.getValueAtPercentile(99) / 1e3,
        waits.getValueAtPercentile(99.9) / 1e3);
  }
}
