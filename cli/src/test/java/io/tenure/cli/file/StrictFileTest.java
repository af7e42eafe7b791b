package io.tenure.cli.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.cli.CommandFailure;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StrictFileTest {
  record Part(int hosts, @Nullable Size quota, boolean spare) {
    Part {
      if (hosts > 9) {
        throw new IllegalArgumentException("too many hosts");
      }
    }
  }

  record Sample(
      @Nullable Duration hostLease, Map<String, Part> parts, @Nullable List<String> names) {}

  private static final String GOOD = "host-lease: 1.5s\nparts:\n  a: {hosts: 2, quota: 2KiB}\n";
  private static final Sample READ =
      new Sample(Duration.ofMillis(1500), Map.of("a", new Part(2, new Size(2048), false)), null);

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"'host-lease: '", "'  a: '", "'hosts: '"})
  void namesANoBreakSpaceThatSpoilsALine(String key) throws IOException {
    String pasted = GOOD.replace(key, key.stripTrailing() + "\u00a0");
    Path file = Files.writeString(folder.resolve("f.yaml"), pasted);
    assertThatThrownBy(() -> StrictFile.read(file, Sample.class))
        .hasMessageContaining("no-break space (U+00A0)");
  }

  @Test
  void readsTheSameHoweverItWasSaved() throws IOException {
    Path file = folder.resolve("f.yaml");
    String windows = "\uFEFF" + GOOD.replace("\n", "\r\n");
    for (byte[] saved :
        List.of(
            GOOD.getBytes(StandardCharsets.UTF_8),
            windows.getBytes(StandardCharsets.UTF_8),
            windows.getBytes(StandardCharsets.UTF_16LE))) {
      assertThat(StrictFile.read(Files.write(file, saved), Sample.class)).isEqualTo(READ);
    }
  }

  @Test
  void aFileInAnotherEncodingIsRefusedAtItsLine() throws IOException {
    byte[] saved = "parts: {}\r\nnames: [zürich]".getBytes(StandardCharsets.ISO_8859_1);
    Path file = Files.write(folder.resolve("f.yaml"), saved);
    assertThatThrownBy(() -> StrictFile.read(file, Sample.class))
        .isInstanceOf(CommandFailure.class)
        .hasMessageContaining("f.yaml:2: the file is not UTF-8");
  }

  @Test
  void anEmojiMayStandAtTheEndOfTheParsersBuffer() throws IOException {
    for (int before = 1015; before < 1030; before++) {
      Path file = Files.writeString(folder.resolve("f.yaml"), "#".repeat(before) + "💎\n" + GOOD);
      assertThat(StrictFile.read(file, Sample.class)).isEqualTo(READ);
    }
  }

  @Test
  void followsAliases() throws IOException {
    Path file = Files.writeString(folder.resolve("f.yaml"), "parts: {}\nnames: [&n x, *n]");
    assertThat(StrictFile.read(file, Sample.class).names()).containsExactly("x", "x");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          f.yaml | parts: {}~lease: 1s~names: []       | :2: lease: unknown key; the keys here are host-lease, names, parts
          f.yaml | parts:~  a:~    host: 1~  b: {}     | :3: parts.a.host: unknown key
          f.yaml | parts:~  a: {hosts: 1}~  a: {}      | :3: parts: Duplicate
          f.yaml | parts: {}~host-lease: 5             | :2: host-lease: '5' is not a duration
          f.yaml | parts:~  a: {hosts: many}           | :2: parts.a.hosts: expected a whole number
          f.yaml | parts:~  a: {hosts: 1.5}            | :2: parts.a.hosts: expected a whole number
          f.yaml | parts:~  a: {spare: true}~names: [] | :2: parts.a.hosts: a value is required
          f.yaml | parts:~  a:~names: []               | :2: parts.a: a value is required
          f.yaml | parts:~  a: {hosts: 10}~names: []   | :2: parts.a: too many hosts
          f.yaml | parts: {}~names: x                  | :2: names: expected a list
          f.yaml | names: []                           | :1: parts: a value is required
          f.yaml | ~                                   | expected one set of keys and values
          f.yaml | parts: {}~names: [a, b}             | :2:
          f.json | {"parts": {},~ "name": []}          | :2: name: unknown key
          """)
  void namesTheFileLineAndCause(String name, String text, String message) throws IOException {
    Path file = Files.writeString(folder.resolve(name), text.replace('~', '\n'));
    assertThatThrownBy(() -> StrictFile.read(file, Sample.class))
        .isInstanceOf(CommandFailure.class)
        .hasMessageStartingWith(file.toString())
        .hasMessageContaining(message);
  }
}
