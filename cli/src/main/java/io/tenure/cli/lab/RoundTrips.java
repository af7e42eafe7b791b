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

/** Round trips between clusters: a CSV table of milliseconds, with names across and down. */
public final class RoundTrips {
  private static final double MAX_MILLIS = 10_000;

  private final Map<String, double[]> rows = new LinkedHashMap<>();
  private List<String> names = List.of();

  private RoundTrips(String source, String text) {
    List<String> lines = text.lines().toList();
    for (int line = 0; line < lines.size(); line++) {
      try {
        add(lines.get(line));
      } catch (IllegalArgumentException bad) {
        throw CommandFailure.badInput(source + ":" + (line + 1) + ": " + bad.getMessage());
      }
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
    List<String> cells = Stream.of(line.split(",", -1)).map(String::strip).toList();
    String name = cells.getFirst();
    List<String> rest = cells.subList(1, cells.size());
    if (names.isEmpty()) {
      if (rest.isEmpty() || rest.stream().distinct().count() < rest.size()) {
        throw new IllegalArgumentException("expected a heading such as region,use,deu");
      }
      names = rest;
    } else if (!names.contains(name) || rows.containsKey(name)) {
      throw new IllegalArgumentException(name + " must have one column and one row");
    } else if (rest.size() != names.size()) {
      throw new IllegalArgumentException("expected " + names.size() + " numbers after " + name);
    } else {
      rows.put(name, rest.stream().mapToDouble(RoundTrips::parse).toArray());
    }
  }

  private static double parse(String cell) {
    if (!cell.matches("\\d+(\\.\\d+)?") || Double.parseDouble(cell) > MAX_MILLIS) {
      throw new IllegalArgumentException("'" + cell + "' is not from 0 to 10000 milliseconds");
    }
    return Double.parseDouble(cell);
  }
}
