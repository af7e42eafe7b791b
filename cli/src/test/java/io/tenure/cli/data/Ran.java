package io.tenure.cli.data;

import io.tenure.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.util.stream.Stream;

/** A command's exit status, and what it printed. */
record Ran(int status, String out, String err) {
  static Ran at(String url, Object... words) {
    return printingTo(new StringWriter(), url, words);
  }

  static Ran printingTo(Writer out, String url, Object... words) {
    String[] line =
        Stream.concat(Stream.of(words).map(String::valueOf), Stream.of("--host", url))
            .toArray(String[]::new);
    var err = new StringWriter();
    int status =
        Main.commandLine(line)
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(line);
    return new Ran(status, out.toString(), err.toString());
  }
}
