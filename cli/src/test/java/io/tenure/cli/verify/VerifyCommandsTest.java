package io.tenure.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

class VerifyCommandsTest {
  private static final String WRITTEN =
      """
      {"tenureHistory":1}
      {"op":"activate","object":"a/b","session":"7","epoch":"4","startUs":1,"endUs":2,"outcome":"OK"}
      {"op":"write","object":"a/b","session":"7","epoch":"4","version":1,"state":"9","startUs":3,"endUs":4,"outcome":"OK"}
      """;
  private static final String EMPTY_AGAIN =
      """
      {"op":"activate","object":"a/b","session":"8","epoch":"5","startUs":5,"endUs":6,"outcome":"OK"}
      """;

  @TempDir Path folder;

  private static String run(int status, String... args) {
    var text = new StringWriter();
    var out = new PrintWriter(text, true);
    assertThat(Main.commandLine(args).setOut(out).setErr(out).execute(args))
        .as(text::toString)
        .isEqualTo(status);
    return text.toString();
  }

  private String history(String text) throws IOException {
    return Files.writeString(folder.resolve("history.jsonl"), text).toString();
  }

  /** Otherwise {@code simulate} may choose the log for this JVM, and silence later tests' hosts. */
  @BeforeAll
  static void bindTheUsualLog() {
    LoggerFactory.getILoggerFactory();
  }

  @Test
  void checkPassesFailsAndRefusesByItsExitStatus() throws IOException {
    assertThat(run(0, "check", history(WRITTEN))).contains("2 calls on 1 objects");
    assertThat(run(1, "check", history(WRITTEN + EMPTY_AGAIN), "--json"))
        .contains("\"WRITTEN_NEVER_LOST\":1");
    assertThat(run(2, "check", history(WRITTEN + "{\"op\":"))).contains("history.jsonl:4");
    assertThat(run(2, "check", history("{\"tenureHistory\":1}\n"))).contains("no calls");
    assertThat(run(2, "check", folder.resolve("absent").toString())).contains("not a file");
  }

  @Test
  void simulateRunsASeedARangeAndAScenario() {
    assertThat(run(0, "simulate", "--seed", "3", "--only", "kill")).contains("every promise held");
    assertThat(run(0, "simulate", "--seeds", "1..2", "--only", "pause"))
        .contains("2 seeds, 0 failed");
    assertThat(run(0, "simulate", "--scenario", "add-cluster", "--clusters", "3", "--json"))
        .contains("spreadMs", "settledMs");
  }

  @Test
  void simulateRefusesWhatItCannotDo() {
    assertThat(run(2, "simulate", "--seeds", "9..1")).contains("rising range");
    assertThat(run(2, "simulate", "--hosts", "90")).contains("--scenario add-cluster");
    assertThat(run(2, "simulate", "--scenario", "add-cluster", "--hosts", "10001"))
        .contains("42 to 10000");
  }
}
