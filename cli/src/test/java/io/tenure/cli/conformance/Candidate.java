package io.tenure.cli.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The client under test, as a process that answers each line with a line. */
final class Candidate implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(4);

  private final Process process;
  private final PrintWriter commands;
  private final BufferedReader answers;

  Candidate(List<String> command, List<String> hosts) throws IOException {
    this(command, hosts, Map.of());
  }

  Candidate(List<String> command, List<String> hosts, Map<String, String> environment)
      throws IOException {
    process = builder(command, hosts, environment).redirectError(Redirect.INHERIT).start();
    commands = new PrintWriter(process.outputWriter(UTF_8), true);
    answers = process.inputReader(UTF_8);
  }

  /** Runs a client that must fail to open a session, and gives its error output. */
  static String complaint(List<String> command, List<String> hosts, Map<String, String> environment)
      throws IOException {
    Process process = builder(command, hosts, environment).start();
    process.getOutputStream().close();
    String said = new String(process.getErrorStream().readAllBytes(), UTF_8);
    assertThat(process.onExit().join().exitValue()).isNotZero();
    return said;
  }

  private static ProcessBuilder builder(
      List<String> command, List<String> hosts, Map<String, String> environment) {
    var words = new ArrayList<>(command);
    words.add(Long.toString(TIMEOUT.toSeconds()));
    words.addAll(hosts);
    var builder = new ProcessBuilder(words);
    builder.environment().putAll(environment);
    return builder;
  }

  String ask(String... words) {
    commands.println(String.join(" ", words));
    try {
      return answers.readLine();
    } catch (IOException broken) {
      throw new UncheckedIOException(broken);
    }
  }

  /** At the end of its input a client closes its session and exits. Gives its status. */
  int quit() {
    commands.close();
    return process.onExit().join().exitValue();
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
