package io.tenure.cli;

import io.tenure.host.json.Json;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The mixin of commands that report: text for people, or with {@code --json} one document. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class Output {
  private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}&&[^\\n]]");

  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  /** The command's result, on standard output. */
  public void print(Object value, Supplier<String> text) {
    PrintWriter out = command.commandLine().getOut();
    out.println(json ? Json.printable(value) : printable(text.get()).stripTrailing());
    // It flushes too. A writer keeps its failures to itself, and a lost result must not exit 0.
    if (out.checkError()) {
      throw CommandFailure.refused("cannot write the result: the disk is full, or its reader gone");
    }
  }

  /** A line about long work, on standard error so that the result can still be piped. */
  public void progress(String line) {
    PrintWriter err = command.commandLine().getErr();
    err.println(printable(line));
    err.flush();
  }

  /** Lines of aligned columns. */
  public static String table(List<? extends List<?>> rows) {
    var widths = new ArrayList<Integer>();
    for (List<?> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        if (column == widths.size()) {
          widths.add(0);
        }
        widths.set(column, Math.max(widths.get(column), row.get(column).toString().length()));
      }
    }
    var text = new StringBuilder();
    for (List<?> row : rows) {
      var line = new StringBuilder();
      for (int column = 0; column < row.size(); column++) {
        String cell = oneLine(row.get(column).toString());
        line.append(cell).repeat(' ', widths.get(column) - cell.length() + 2);
      }
      text.append(line.toString().stripTrailing()).append('\n');
    }
    return text.toString();
  }

  /** Each on a line of its own, after the prefix. */
  public static String lines(String prefix, List<String> lines) {
    return lines.stream().map(line -> prefix + line + "\n").collect(Collectors.joining());
  }

  /** An id or a label may have a newline in it, which must not start a line. */
  public static String oneLine(String text) {
    return text.replace('\n', ' ');
  }

  /** Labels and comments come from users, and must not drive the terminal. */
  static String printable(String text) {
    return CONTROL.matcher(text).replaceAll("?");
  }
}
