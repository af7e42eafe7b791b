package io.tenure.archive;

import io.tenure.cli.file.Durations;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a time, or how long ago it was. */
final class When implements ITypeConverter<Instant> {
  @Override
  public Instant convert(String text) {
    try {
      Instant time =
          text.contains("T")
              ? OffsetDateTime.parse(text).toInstant()
              : Instant.now().minus(Durations.parse(text));
      return Instant.ofEpochMilli(time.toEpochMilli());
    } catch (DateTimeException | IllegalArgumentException | ArithmeticException bad) {
      throw new TypeConversionException(
          "'" + text + "' is neither a time such as 2027-01-08T06:30:00Z nor an age such as 90m");
    }
  }
}
