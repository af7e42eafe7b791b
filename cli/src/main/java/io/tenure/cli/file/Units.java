package io.tenure.cli.file;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses durations and sizes. A bare number is refused, since its unit would be a guess. */
public final class Units {
  private static final Pattern QUANTITY =
      Pattern.compile("(\\d{1,19}(?:\\.\\d{1,9})?) ?([a-zA-Z]+)");
  private static final Map<String, Long> NANOS =
      Map.of(
          "ns", 1L,
          "us", 1_000L,
          "ms", 1_000_000L,
          "s", 1_000_000_000L,
          "m", 60_000_000_000L,
          "h", 3_600_000_000_000L,
          "d", 86_400_000_000_000L);
  private static final Map<String, Long> BYTES =
      Map.of(
          "B", 1L,
          "KiB", 1L << 10,
          "MiB", 1L << 20,
          "GiB", 1L << 30,
          "TiB", 1L << 40,
          "KB", 1_000L,
          "MB", 1_000_000L,
          "GB", 1_000_000_000L,
          "TB", 1_000_000_000_000L);

  private Units() {}

  public static Duration duration(String text) {
    return Duration.ofNanos(parse(text, NANOS, "a duration such as 500ms, 20s, 5m or 1h"));
  }

  static long bytes(String text) {
    return parse(text, BYTES, "a size such as 300B, 4KiB, 64MiB or 2GiB");
  }

  private static long parse(String text, Map<String, Long> units, String expected) {
    Matcher parts = QUANTITY.matcher(text.strip());
    Long unit = parts.matches() ? units.get(parts.group(2)) : null;
    if (unit == null) {
      throw new IllegalArgumentException("'" + text + "' is not " + expected);
    }
    var amount = new BigDecimal(parts.group(1)).multiply(BigDecimal.valueOf(unit)).toBigInteger();
    if (amount.bitLength() > 61) {
      throw new IllegalArgumentException("'" + text + "' is too large");
    }
    return amount.longValue();
  }
}
