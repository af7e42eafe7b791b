package io.tenure.cli.load;

import io.tenure.cli.CommandFailure;
import io.tenure.host.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SortedMap;
import java.util.TreeMap;
import tools.jackson.core.JacksonException;

/** Each cluster's tally: what one process saves, and several add up. */
record Results(int format, SortedMap<String, Tally> clusters) {
  private static final int FORMAT = 2;

  static Results empty() {
    return new Results(FORMAT, new TreeMap<>());
  }

  static Results read(Path file) {
    try {
      Results results = Json.bind(Json.STRICT, Files.readAllBytes(file), Results.class);
      if (results.format() == 1) {
        results
            .clusters()
            .values()
            .forEach(tally -> tally.seconds().values().forEach(Tally.Second::convertFromFormat1));
      } else if (results.format() != FORMAT) {
        throw CommandFailure.badInput(
            file + " has format " + results.format() + ", and this version reads " + FORMAT);
      }
      return results;
    } catch (IOException | JacksonException unreadable) {
      throw CommandFailure.badInput(file + " is not a file made by `tenure load --save`");
    }
  }

  void write(Path file) throws IOException {
    Files.write(file, Json.write(this));
  }

  void add(String cluster, Tally tally) {
    clusters.computeIfAbsent(cluster, _ -> Tally.empty()).add(tally);
  }
}
