package io.tenure.cli.file;

import io.tenure.placement.Quantity;

/** A number of bytes, written with its unit as in a rule. */
public record Size(long bytes) {
  public static Size parse(String text) {
    Quantity size = Quantity.parse(text.strip());
    if (size == null
        || size.kind() != Quantity.Kind.BYTES
        || size.amount() < 0
        || size.amount() > 0x1p61) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a size such as 300B, 4KiB, 64MiB or 2GiB");
    }
    return new Size((long) size.amount());
  }

  /** Exact, so that it reads back the same. */
  @Override
  public String toString() {
    return bytes + "B";
  }
}
