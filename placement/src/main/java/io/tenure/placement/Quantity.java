package io.tenure.placement;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A number in a rule or a tag, in the base unit of its kind. Only like kinds compare. */
public record Quantity(double amount, Kind kind) {
  private static final Pattern SHAPE =
      Pattern.compile("(-?[0-9]{1,24}(?:\\.[0-9]{1,24})?) ?([A-Za-z%]{0,3})");

  /** What a quantity measures. */
  public enum Kind {
    PLAIN,
    BYTES,
    PERCENT,
    MILLIS
  }

  /** Null unless the text is a number, with a known unit in any case, or none. */
  public static @Nullable Quantity parse(String text) {
    var shape = SHAPE.matcher(text);
    Quantity unit = shape.matches() ? unit(shape.group(2)) : null;
    if (unit == null) {
      return null;
    }
    BigDecimal amount = new BigDecimal(shape.group(1)).multiply(BigDecimal.valueOf(unit.amount));
    return new Quantity(amount.doubleValue(), unit.kind);
  }

  /** A size as people read it, such as {@code 1.5GiB}. */
  public static String size(double bytes) {
    String[] units = {"B", "KiB", "MiB", "GiB", "TiB", "PiB"};
    int unit = 0;
    double amount = bytes;
    for (; Math.abs(amount) >= 1024 && unit < units.length - 1; unit++) {
      amount /= 1024;
    }
    return brief(amount) + units[unit];
  }

  static String brief(double amount) {
    return String.format(Locale.ROOT, "%.1f", amount).replace(".0", "");
  }

  private static @Nullable Quantity unit(String name) {
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "" -> new Quantity(1, Kind.PLAIN);
      case "%" -> new Quantity(1, Kind.PERCENT);
      case "b" -> new Quantity(1, Kind.BYTES);
      case "kib" -> new Quantity(0x1p10, Kind.BYTES);
      case "mib" -> new Quantity(0x1p20, Kind.BYTES);
      case "gib" -> new Quantity(0x1p30, Kind.BYTES);
      case "tib" -> new Quantity(0x1p40, Kind.BYTES);
      case "pib" -> new Quantity(0x1p50, Kind.BYTES);
      case "kb" -> new Quantity(1e3, Kind.BYTES);
      case "mb" -> new Quantity(1e6, Kind.BYTES);
      case "gb" -> new Quantity(1e9, Kind.BYTES);
      case "tb" -> new Quantity(1e12, Kind.BYTES);
      case "pb" -> new Quantity(1e15, Kind.BYTES);
      case "ms" -> new Quantity(1, Kind.MILLIS);
      case "s" -> new Quantity(1e3, Kind.MILLIS);
      default -> null;
    };
  }
}
