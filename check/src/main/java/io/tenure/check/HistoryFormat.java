package io.tenure.check;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** JSON Lines: a header that names the version, then one {@link Call} a line, in any order. */
public final class HistoryFormat {
  private static final int VERSION = 1;
  static final String HEADER = "{\"tenureHistory\":" + VERSION + "}";

  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .changeDefaultPropertyInclusion(
              usual -> usual.withValueInclusion(JsonInclude.Include.NON_DEFAULT))
          .build();
  private static final ObjectReader CALLS = JSON.readerFor(Call.class);

  /** A file that is not a history. The message names the file, the line and the cause. */
  public static final class Malformed extends IOException {
    private Malformed(Path file, long line, String cause) {
      super(file + ":" + line + ": " + cause);
    }
  }

  private HistoryFormat() {}

  public static String line(Call call) {
    return JSON.writeValueAsString(call);
  }

  public static void read(Path file, Consumer<Call> each) throws IOException {
    long number = 1;
    try (BufferedReader lines = Files.newBufferedReader(file)) {
      requireHeader(file, lines.readLine());
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        number++;
        if (!line.isBlank()) {
          Call call = CALLS.readValue(line);
          if (call == null || (call.endUs() < call.startUs() && call.op() != Call.Op.HELD)) {
            throw new Malformed(file, number, "expected a call whose endUs is not before startUs");
          }
          each.accept(call);
        }
      }
    } catch (JacksonException fault) {
      throw new Malformed(file, number, fault.getOriginalMessage());
    } catch (CharacterCodingException fault) {
      throw new Malformed(file, number, "this line or one soon after is not UTF-8 text");
    }
  }

  private static void requireHeader(Path file, String first) throws Malformed {
    String text = first == null ? "" : first.replace("\uFEFF", "");
    if (!text.contains("tenureHistory")) {
      throw new Malformed(
          file, 1, "a history starts with " + HEADER + "; record one with `tenure load --history`");
    }
    JsonNode version = JSON.readTree(text).path("tenureHistory");
    if (!version.isInt() || version.intValue() != VERSION) {
      throw new Malformed(
          file, 1, "the history has version " + version + ", and this program reads " + VERSION);
    }
  }
}
