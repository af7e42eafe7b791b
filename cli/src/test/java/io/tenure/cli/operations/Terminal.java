package io.tenure.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.Main;
import io.tenure.cli.lab.LabHost;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;

/** An operator's commands at one host. Each returns all that it printed. */
record Terminal(LabHost host) {
  String run(String command, String... more) {
    return expect(0, command, more);
  }

  String refused(String command) {
    return expect(1, command);
  }

  String badInput(String command) {
    return expect(2, command);
  }

  private String expect(int status, String command, String... more) {
    String[] args =
        Stream.of(command.split(" ", -1), more, new String[] {"--host", host.http()})
            .flatMap(Stream::of)
            .toArray(String[]::new);
    var text = new StringWriter();
    var out = new PrintWriter(text, true);
    assertThat(Main.commandLine(args).setOut(out).setErr(out).execute(args))
        .as("tenure %s%n%s", command, text)
        .isEqualTo(status);
    return text.toString();
  }
}
