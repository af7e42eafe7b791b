package io.tenure.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Files of several chunks, which are parsed side by side. */
class BackupReaderTest {
  private static final int LINES = 5_000;

  @TempDir Path folder;

  static Stream<Arguments> savedFiles() {
    return Stream.of(
        Arguments.of("", "\n", StandardCharsets.UTF_8),
        Arguments.of("\uFEFF", "\r\n", StandardCharsets.UTF_8),
        Arguments.of("", "\r", StandardCharsets.UTF_8),
        Arguments.of("\uFEFF", "\r\n", StandardCharsets.UTF_16LE),
        Arguments.of("", "\n", StandardCharsets.UTF_16BE));
  }

  @Test
  void aFileThatIsOneListIsNamedAsSuch() throws IOException {
    Path file = Files.writeString(folder.resolve("a.json"), "[{\"id\": \"a\", \"state\": \"\"}]");
    assertThatThrownBy(() -> BackupReader.read(file, (_, _) -> {}))
        .hasMessageContaining("a.json:1: expected one object a line, not a list");
  }

  @Test
  void halfOfASurrogatePairInUtf16IsRefusedAtItsLine() throws IOException {
    String line = "{\"id\": \"%s\", \"state\": \"\"}\n";
    String text = line.formatted("😀") + line.formatted("a\ud83db");
    var bytes = ByteBuffer.allocate(2 * text.length());
    bytes.asCharBuffer().put(text);
    Path file = Files.write(folder.resolve("a.jsonl"), bytes.array());
    var ids = new ArrayList<String>();

    assertThatThrownBy(() -> BackupReader.read(file, (object, _) -> ids.add(object.id())))
        .hasMessageContainingAll("a.jsonl:2: id: ", "surrogate");
    assertThat(ids).containsExactly("😀");
  }

  @Test
  void aTrueReplacementCharacterInUtf8IsKept() throws IOException {
    Path file =
        Files.writeString(folder.resolve("a.jsonl"), "{\"id\": \"😀\uFFFD\", \"state\": \"\"}");
    var ids = new ArrayList<String>();

    BackupReader.read(file, (object, _) -> ids.add(object.id()));

    assertThat(ids).containsExactly("😀\uFFFD");
  }

  @ParameterizedTest
  @MethodSource("savedFiles")
  void objectsComeInOrderWithTheirLinesUpToTheFirstFault(String mark, String end, Charset charset)
      throws IOException {
    var text = new StringBuilder(mark);
    for (int line = 1; line <= LINES; line++) {
      String state = line % 4_000 == 0 ? "?" : "AAAA".repeat(250);
      text.append("{\"id\": \"%d\", \"state\": \"%s\"}%s".formatted(line, state, end));
    }
    Path file = Files.writeString(folder.resolve("big.jsonl"), text, charset);
    var lines = new ArrayList<Long>();

    assertThatThrownBy(
            () ->
                BackupReader.read(
                    file,
                    (object, line) -> {
                      assertThat(object.id()).isEqualTo(Long.toString(line));
                      lines.add(line);
                    }))
        .hasMessageContaining("big.jsonl:4000: state is not base64");
    assertThat(lines).isEqualTo(LongStream.range(1, 4_000).boxed().toList());
  }
}
