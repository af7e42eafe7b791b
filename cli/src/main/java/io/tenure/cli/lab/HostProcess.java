package io.tenure.cli.lab;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.Main;
import io.tenure.cli.Patience;
import io.tenure.cli.file.Resources;
import io.tenure.cli.host.HostCommand;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Starts, signals and ends the process of a lab's host. */
final class HostProcess {
  private final LabHost host;
  private final Process process;
  private final long logOffset;

  private HostProcess(LabHost host, Process process, long logOffset) {
    this.host = host.with(process.pid(), LabHost.RUNNING);
    this.process = process;
    this.logOffset = logOffset;
  }

  /** With the same Java and classes as this process. */
  static HostProcess launch(LabHost host, List<String> javaOptions) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    Resources.text(HostCommand.class, "jvm.options")
        .lines()
        .filter(line -> line.startsWith("-"))
        .forEach(command::add);
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> option.startsWith("-XX:AOTCache="))
        .forEach(command::add);
    command.addAll(javaOptions);
    Pattern.compile("\\s+")
        .splitAsStream(System.getenv().getOrDefault("TENURE_JAVA_OPTS", ""))
        .filter(option -> !option.isEmpty())
        .forEach(command::add);
    command.addAll(List.of(Main.class.getName(), "host", host.file().toString()));
    File log = host.log().toFile();
    var builder =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log));
    // Kept off the command line, of which Java reads only the first 4 KiB back.
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    try {
      long logOffset = log.length();
      return new HostProcess(host, builder.start(), logOffset);
    } catch (IOException failed) {
      throw new UncheckedIOException(failed);
    }
  }

  LabHost host() {
    return host;
  }

  void awaitListening(Patience patience) {
    patience.await(
        () -> {
          boolean alive = process.isAlive();
          String said = logSinceLaunch();
          if (!alive) {
            throw CommandFailure.refused(host.id() + " did not start:\n" + said.strip());
          }
          return said.contains(HostCommand.READY)
              ? null
              : host.id() + " is not listening; see " + host.log();
        });
  }

  static boolean isAlive(LabHost host) {
    return find(host).isPresent();
  }

  /** Empty once it has ended, even if another program has been given its pid. */
  private static Optional<ProcessHandle> find(LabHost host) {
    return ProcessHandle.of(host.pid())
        .filter(found -> found.info().commandLine().orElse("").endsWith(" host " + host.file()));
  }

  /** As a crash would, returning once a new process could take their places. */
  static void kill(List<LabHost> hosts, Patience patience) {
    List<LabHost> alive = hosts.stream().filter(HostProcess::isAlive).toList();
    alive.forEach(host -> find(host).ifPresent(ProcessHandle::destroyForcibly));
    for (LabHost host : alive) {
      patience.await(
          () ->
              find(host).isEmpty() && isFree(host.socket()) ? null : host.id() + " has not ended");
    }
  }

  /** Java itself can only end a process. */
  static void signal(LabHost host, String signal) {
    if (find(host).isEmpty()) {
      throw CommandFailure.refused(host.id() + " is not running; start it with `tenure lab start`");
    }
    try {
      Process kill = new ProcessBuilder("sh", "-c", "kill -" + signal + " " + host.pid()).start();
      if (kill.onExit().join().exitValue() != 0) {
        throw CommandFailure.refused("could not signal " + host.id() + ", pid " + host.pid());
      }
    } catch (IOException failed) {
      throw new UncheckedIOException(failed);
    }
  }

  static boolean isFree(InetSocketAddress address) {
    try (var socket = new ServerSocket()) {
      socket.bind(address);
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  private String logSinceLaunch() {
    try (InputStream in = Files.newInputStream(host.log())) {
      in.skipNBytes(logOffset);
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }
}
