package io.tenure.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.concurrent.atomic.AtomicBoolean;

/** A command that stood still while something else happened, and all that it printed. */
public record Interrupted(int status, String output) {
  /** It stands still when it first prints those words. */
  public static Interrupted at(String words, Runnable meanwhile, String... args) {
    var text = new StringWriter();
    var stalled = new AtomicBoolean();
    var out =
        new PrintWriter(text, true) {
          @Override
          public void println(String line) {
            super.println(line);
            if (line.contains(words) && !stalled.getAndSet(true)) {
              meanwhile.run();
            }
          }
        };
    int status = Main.commandLine(args).setOut(out).setErr(out).execute(args);
    assertThat(stalled).as(text.toString()).isTrue();
    return new Interrupted(status, text.toString());
  }
}
