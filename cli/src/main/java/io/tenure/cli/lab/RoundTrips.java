package io.tenure.cli.lab;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.file.Resources;
import io.tenure.cli.file.StrictFile;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvSchema;

/** Round trips between clusters: a CSV table of milliseconds, with names across and down. */
public final class RoundTrips {
  private static final double MAX_MILLIS = 10_000;

  private static final String HEADING = "expected a heading such as region,use,deu";
  private static final CsvMapper CSV = new CsvMapper();

  private final Map<String, double[]> rows = new LinkedHashMap<>();
  private List<String> names = List.of();
  private char separator;

  private RoundTrips(String source, String text) {
    List<String> lines = text.lines().toList();
    for (int line = 0; line < lines.size(); line++) {
      try {
        add(lines.get(line));
      } catch (IllegalArgumentException bad) {
        throw CommandFailure.badInput(source + ":" + (line + 1) + ": " + bad.getMessage());
      }
    }
    if (names.isEmpty()) {
      throw CommandFailure.badInput(source + ": " + HEADING);
    }
    for (String name : names) {
      if (!rows.containsKey(name)) {
        throw CommandFailure.badInput(source + ": " + name + " has a column but no row");
      }
    }
  }

  public static RoundTrips read(Path file) {
    return new RoundTrips(file.toString(), StrictFile.text(file));
  }

  /** Microsoft's published median round trips between fifteen Azure regions, July 2026. */
  public static RoundTrips azure() {
    return new RoundTrips("azure", Resources.text(RoundTrips.class, "regions.csv"));
  }

  public List<String> names() {
    return names;
  }

  public double millis(String from, String to) {
    return Objects.requireNonNull(rows.get(from), from)[names.indexOf(to)];
  }

  private void add(String line) {
    if (line.isBlank() || line.startsWith("#")) {
      return;
    }
    if (names.isEmpty()) {
      separator = line.contains("\t") ? '\t' : line.contains(";") ? ';' : ',';
    }
    List<String> cells = cells(line);
    if (cells.isEmpty()) {
      return;
    }
    String name = cells.getFirst();
    List<String> rest = cells.subList(1, cells.size());
    if (names.isEmpty()) {
      if (rest.isEmpty() || rest.stream().distinct().count() < rest.size()) {
        throw new IllegalArgumentException(HEADING);
      }
      names = rest;
    } else if (!names.contains(name)) {
      throw new IllegalArgumentException("'" + name + "' is not among the headings " + names);
    } else if (rows.containsKey(name)) {
      throw new IllegalArgumentException(name + " has two rows");
    } else if (rest.size() != names.size()) {
      throw new IllegalArgumentException("expected " + names.size() + " numbers after " + name);
    } else {
      rows.put(name, rest.stream().mapToDouble(RoundTrips::parse).toArray());
    }
  }

  /** Without the empty ones that a spreadsheet leaves at the end. */
  private List<String> cells(String line) {
    try {
      String[] cells =
          CSV.readerFor(String[].class)
              .with(CsvSchema.emptySchema().withColumnSeparator(separator))
              .readValue(line);
      return Stream.of(cells).map(String::strip).toList().reversed().stream()
          .dropWhile(String::isEmpty)
          .toList()
          .reversed();
    } catch (JacksonException malformed) {
      throw new IllegalArgumentException(malformed.getOriginalMessage(), malformed);
    }
  }

  private static double parse(String cell) {
    if (!cell.matches("\\d+(\\.\\d+)?([eE][+-]?\\d+)?") || Double.parseDouble(cell) > MAX_MILLIS) {
      throw new IllegalArgumentException("'" + cell + "' is not from 0 to 10000 milliseconds");
    }
    return Double.parseDouble(cell);
  }
}
