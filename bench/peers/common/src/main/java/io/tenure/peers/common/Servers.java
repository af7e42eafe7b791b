package io.tenure.peers.common;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;

/** A peer's server processes, on loopback. They and their data go when the driver does. */
public final class Servers implements AutoCloseable {
  public static final String HOST = "127.0.0.1";
  public static final InetAddress ADDRESS = InetAddress.ofLiteral(HOST);

  private static final Duration START_LIMIT = Duration.ofSeconds(60);

  private final int count;
  private final Scratch scratch;
  private final List<String> cores;
  private final List<Process> processes = new ArrayList<>();

  Servers(Path parent, int count, List<String> cores) throws IOException {
    this.count = count;
    this.scratch = Scratch.under(parent);
    this.cores = cores;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  public static List<Integer> freePorts(int count) throws IOException {
    if (count == 0) {
      return new ArrayList<>();
    }
    // Each stays bound until all are picked, so that none comes twice.
    try (var socket = new ServerSocket(0, 1, ADDRESS)) {
      List<Integer> ports = freePorts(count - 1);
      ports.add(socket.getLocalPort());
      return ports;
    }
  }

  public int count() {
    return count;
  }

  synchronized void signal(int index, String name) throws IOException, InterruptedException {
    String pid = Long.toString(processes.get(index).pid());
    new ProcessBuilder("kill", "-" + name, pid).start().waitFor();
  }

  public Path folder(int index) {
    return scratch.path().resolve("server-" + index);
  }

  public synchronized void start(List<String> command, Map<String, String> environment)
      throws IOException {
    int index = processes.size();
    var line = new ArrayList<String>();
    if (index < cores.size()) {
      line.addAll(List.of("taskset", "-c", cores.get(index)));
    }
    line.addAll(command);
    var builder =
        new ProcessBuilder(line).redirectErrorStream(true).redirectOutput(log(index).toFile());
    builder.environment().putAll(environment);
    processes.add(builder.start());
  }

  /** Tries until the servers have a leader to answer. */
  public <T> T await(Callable<T> attempt) throws IOException, InterruptedException {
    long began = System.nanoTime();
    while (true) {
      requireAlive();
      try {
        return attempt.call();
      } catch (Exception notYet) {
        if (System.nanoTime() - began > START_LIMIT.toNanos()) {
          throw new IOException("The servers found no leader in a minute", notYet);
        }
        Thread.sleep(200);
      }
    }
  }

  /** User and system time, of all of them. */
  synchronized double cpuSeconds() throws IOException {
    requireAlive();
    return processes.stream()
            .mapToLong(p -> p.info().totalCpuDuration().orElseThrow().toMillis())
            .sum()
        / 1e3;
  }

  @Override
  public synchronized void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    try {
      scratch.close();
    } catch (IOException failed) {
      throw new UncheckedIOException(failed);
    }
  }

  private synchronized void requireAlive() throws IOException {
    for (int index = 0; index < processes.size(); index++) {
      if (!processes.get(index).isAlive()) {
        List<String> lines = Files.readAllLines(log(index));
        String last =
            String.join("\n", lines.subList(Math.max(0, lines.size() - 20), lines.size()));
        throw new IOException("Server " + index + " stopped. Its last words:\n" + last);
      }
    }
  }

  private Path log(int index) {
    return scratch.path().resolve("server-" + index + ".log");
  }
}
