package io.tenure.peers.common;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Option;

/** Starts a peer's servers, creates its objects, warms it up, and measures what a cycle costs. */
public abstract class Driver extends Tool {
  private static final int KEYS_MULTIPLE = 128;

  /** A cycle is one object's, whatever the batch; a wait is one call's, at full load. */
  record Result(
      String peer,
      int batch,
      int inFlight,
      int keys,
      int stateBytes,
      double seconds,
      long cycles,
      double cyclesPerSecond,
      double serverCores,
      double cyclesPerCoreSecond,
      double activateP50Ms,
      double activateP99Ms) {}

  /** The load at which a peer does best. */
  public record Best(int inFlight, int batch, int batchesInFlight) {}

  /** A running peer, and its name with its version. */
  public record Started(String name, Peer peer) {}

  @Option(names = "--batched", description = "Put many objects in each call.")
  boolean batched;

  @Option(names = "--keys", description = "How many objects; a multiple of 128.")
  int keys = 128_000;

  @Option(names = "--state-bytes", description = "The size of each write.")
  int stateBytes = 1024;

  @Option(
      names = "--server-cores",
      arity = "3..5",
      description = "The cores of each server, as for taskset: 0-3 4-7 8-11.")
  List<String> serverCores = List.of();

  protected abstract Best best();

  /** The servers of one run, not yet started. */
  final Servers servers(int count) throws IOException {
    return new Servers(dir, count, serverCores);
  }

  protected abstract Started start(Servers servers, int keys) throws Exception;

  @Override
  protected Object measure(Duration warmUp, Duration span) throws Exception {
    require(keys > 0 && keys % KEYS_MULTIPLE == 0, "--keys must be a multiple of 128");
    require(stateBytes > 0 && stateBytes <= 8192, "--state-bytes must be from 1 to 8192");
    try (var servers = servers(3)) {
      Started started = start(servers, keys);
      var cycles = new Cycles(started.peer(), keys, stateBytes);
      new Load(cycles, keys, best().batch(), best().batchesInFlight()).runOnEveryKey();
      int batch = batched ? best().batch() : 1;
      int inFlight = batched ? best().batchesInFlight() : best().inFlight();
      new Load(cycles, keys, batch, inFlight).runFor(warmUp);

      var load = new Load(cycles, keys, batch, inFlight);
      double cpuBefore = servers.cpuSeconds();
      long began = System.nanoTime();
      load.runFor(span);
      double took = (double) (System.nanoTime() - began) / 1e9;
      double cpu = servers.cpuSeconds() - cpuBefore;
      cycles.checkFencing();

      Histogram waits = load.activationMicros();
      long done = waits.getTotalCount() * batch;
      return new Result(
          started.name(),
          batch,
          inFlight,
          keys,
          stateBytes,
          took,
          done,
          done / took,
          cpu / took,
          done / cpu,
          waits.getValueAtPercentile(50) / 1e3,
          waits.getValueAtPercentile(99) / 1e3);
    }
  }
}
