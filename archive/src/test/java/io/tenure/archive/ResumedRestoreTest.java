package io.tenure.archive;

import static io.tenure.archive.HistoryTest.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.Main;
import io.tenure.cli.lab.Lab;
import io.tenure.client.Claim;
import io.tenure.client.Tenure;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The backup's own group runs on, and erases objects, while another is being restored from it. */
class ResumedRestoreTest {
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 1}}
      joined: [use]
      shards: 2
      settings: {session-ttl: 4s}
      java-options: [-XX:TieredStopAtLevel=1]
      classes:
        inventory: {replicas: 1, survive: rack}
      """;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"", " --overwrite --force --class inventory"})
  void whatWasErasedBetweenTwoRunsIsLeftOut(String options) throws IOException {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    try (Lab source = Lab.temporary(topology, folder.resolve("source"), _ -> {});
        Lab target = Lab.temporary(topology, folder.resolve("target"), _ -> {})) {
      String here = " --host " + source.host("use/h1").http();
      String there = " --host " + target.host("use/h1").http();
      String archive = " --archive " + folder.resolve("archive");
      try (var tenure = Tenure.connect(source.host("use/h1").address())) {
        for (String name : List.of("ann", "bob", "cy")) {
          tenure.activate("inventory", name, Claim.WAIT.orCreate()).close();
        }
      }
      run(0, "backup " + folder.resolve("backup") + here);
      run(0, "history erase inventory/cy" + here + archive);
      String restore = "restore " + folder.resolve("backup") + options + there + archive;
      assertThat(stopOnceAllIsPut(restore)).contains("stays closed");
      run(0, "history erase inventory/ann" + here + archive);

      assertThat(run(0, restore)).contains("1 objects restored");

      assertThat(run(1, "object show inventory/ann" + there)).contains("NOT_FOUND");
      run(0, "object show inventory/bob" + there);
    }
  }

  private static String stopOnceAllIsPut(String command) {
    var said = new StringWriter();
    var out =
        new PrintWriter(said, true) {
          @Override
          public void println(String line) {
            if (line.startsWith("Deleting")) {
              throw CommandFailure.refused("stopped");
            }
            super.println(line);
          }
        };
    String[] args = command.split(" ", -1);
    Main.commandLine(args).setOut(out).setErr(out).execute(args);
    return said.toString();
  }
}
