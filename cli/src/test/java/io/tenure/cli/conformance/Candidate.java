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

/** The client under test, as a process that answers each line with a line. */
final class Candidate implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(4);

  private final Process process;
  private final PrintWriter commands;
  private final BufferedReader answers;

  Candidate(List<String> command, List<String> hosts) throws IOException {
    var words = new ArrayList<>(command);
    words.add(Long.toString(TIMEOUT.toSeconds()));
    words.addAll(hosts);
    process = new ProcessBuilder(words).redirectError(Redirect.INHERIT).start();
    commands = new PrintWriter(process.outputWriter(UTF_8), true);
    answers = process.inputReader(UTF_8);
  }

  String ask(String... words) {
    commands.println(String.join(" ", words));
    try {
      return answers.readLine();
    } catch (IOException broken) {
      throw new UncheckedIOException(broken);
    }
  }

  /** At the end of its input a client closes its session and exits. */
  void quit() {
    commands.close();
    assertThat(process.onExit().join().exitValue()).isZero();
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
