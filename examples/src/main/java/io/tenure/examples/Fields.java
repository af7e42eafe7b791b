package io.tenure.examples;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;

/** A plain format for the examples' states. A game would use its own. */
final class Fields {
  private static final String FORMAT = "1 ";

  private Fields() {}

  static byte[] write(List<String> fields) {
    return fields.stream()
        .map(field -> URLEncoder.encode(field, StandardCharsets.UTF_8))
        .collect(Collectors.joining(" ", FORMAT, ""))
        .getBytes(StandardCharsets.UTF_8);
  }

  static List<String> read(byte[] state) {
    String text = new String(state, StandardCharsets.UTF_8);
    if (!text.startsWith(FORMAT)) {
      throw new IllegalArgumentException("this state was not written by the examples");
    }
    return List.of(text.substring(FORMAT.length()).split(" ", -1)).stream()
        .map(field -> URLDecoder.decode(field, StandardCharsets.UTF_8))
        .toList();
  }
}
