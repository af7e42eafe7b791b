package io.tenure.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.lab.Lab;
import io.tenure.client.Tenure;
import io.tenure.protocol.Ids;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The edges of {@code import} and {@code export}, on one real host, each in a class of its own. */
class ImportAndExportTest {
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 1}}
      joined: [use]
      shards: 1
      classes:
        large: &plain {replicas: 1, survive: rack}
        resumed: *plain
        minted: *plain
        renamed: *plain
        old: *plain
        twice: *plain
        odd: *plain
      """;

  @TempDir static Path folder;
  private static Lab lab;

  @BeforeAll
  static void start() throws IOException {
    Path file = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    lab = Lab.temporary(file, Files.createDirectory(folder.resolve("lab")), _ -> {});
  }

  @AfterAll
  static void stop() {
    lab.close();
  }

  @Test
  void theLargestStateMayFollowSmallerOnes() throws IOException {
    // Lines are sent in the order of their ids' hashes.
    var ids = Stream.of("p", "q").sorted(Comparator.comparingLong(Ids::hash)).toList();
    Path file = file(List.of(line(ids.get(0), 700_000), line(ids.get(1), 4 << 20)));

    assertThat(run("import", "large", file).out()).contains("2 created and verified");
  }

  @Test
  void aResumedImportReportsWhatWasLeftAloneBeforeItsLine() throws IOException {
    run("import", "resumed", file(List.of(line("early", 1))));

    Ran resumed =
        run("import", "resumed", file(List.of(line("early", 2), line("late", 2))), "--from-line=2");

    assertThat(resumed.out()).contains("1 created", "1 were left alone", "early");
    assertThat(resumed.status()).isOne();
  }

  @Test
  void aNewlineInAnIdStartsNoLine() throws IOException {
    Path state = Files.writeString(folder.resolve("state"), "other");

    assertThat(run("object", "write", "odd/a\nb", state, "--create").out())
        .startsWith("odd/a b is saved");
    assertThat(run("object", "write", "odd/a\nb", state, "--if-version=9").err())
        .contains("odd/a b is at version");
    assertThat(run("import", "odd", file(List.of(line("a\\nb", 1)))).out()).contains("a b");
    assertThat(run("object", "delete", "odd/a\nb").out()).startsWith("odd/a b is deleted");
  }

  @Test
  void aLineThatOnlyTheVerificationLoadsCountsAsCreated() throws IOException {
    Ran resumed =
        run("import", "resumed", file(List.of(line("one", 1), line("two", 1))), "--from-line=2");

    assertThat(resumed.out()).contains("2 created and verified, 0 were there already");
  }

  @Test
  void mintedIdsAreLeftOutForTheTrueReason() throws Exception {
    try (var tenure = Tenure.connect(lab.host("use/h1").address())) {
      tenure.mint("minted").writeAndRelease(new byte[1]);
    }
    run("export", "minted", folder.resolve("minted.jsonl"));
    assertThat(Files.getPosixFilePermissions(folder.resolve("minted.jsonl")))
        .as("who may read an export")
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));

    Ran ran = run("import", "renamed", folder.resolve("minted.jsonl"));

    assertThat(ran.out()).contains("this group minted their ids").doesNotContain("differ");
    assertThat(ran.status()).isOne();
  }

  @Test
  void aVersionPastWhatImportTakesIsStillExported() throws IOException {
    run(
        "import",
        "old",
        file(List.of("{\"id\":\"p\",\"state\":\"\",\"version\":9007199254740992}")));
    try (var tenure = Tenure.connect(lab.host("use/h1").address())) {
      tenure.activate("old", "p").writeAndRelease(new byte[1]);
    }

    assertThat(run("export", "old", folder.resolve("old.jsonl")).status()).isZero();
    assertThat(folder.resolve("old.jsonl")).content().contains("9007199254740993");
  }

  @Test
  void anExportLeavesAloneWhatAnotherHasWritten() throws IOException {
    run("import", "twice", file(List.of(line("p", 1))));
    Path others = Files.writeString(folder.resolve("twice.jsonl.partial"), "the other run's");

    assertThat(run("export", "twice", folder.resolve("twice.jsonl")).status()).isZero();
    assertThat(others).hasContent("the other run's");
    assertThat(folder.resolve("twice.jsonl")).content().contains("\"p\"");
  }

  @Test
  void aResultThatCannotBeWrittenIsAFailure() throws IOException {
    Writer full = Writer.nullWriter();
    full.close();

    Ran ran = Ran.printingTo(full, lab.host("use/h1").http(), "class", "list");

    assertThat(ran.err()).contains("cannot write the result");
    assertThat(ran.status()).isOne();
  }

  private static String line(String id, int bytes) {
    return "{\"id\":\"%s\",\"state\":\"%s\"}"
        .formatted(id, Base64.getEncoder().encodeToString(new byte[bytes]));
  }

  private static Path file(List<String> lines) throws IOException {
    return Files.write(Files.createTempFile(folder, "in", ".jsonl"), lines);
  }

  private static Ran run(Object... words) {
    return Ran.at(lab.host("use/h1").http(), words);
  }
}
