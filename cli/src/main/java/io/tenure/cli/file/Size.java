package io.tenure.cli.file;

/** A number of bytes, written with its unit. */
public record Size(long bytes) {
  public static Size parse(String text) {
    return new Size(Units.bytes(text));
  }

  /** Exact, so that it reads back the same. */
  @Override
  public String toString() {
    return bytes + "B";
  }
}
