package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.core.catalog.ObjectInfo;
import io.tenure.core.record.Refusals;
import io.tenure.core.wire.Envelope;
import io.tenure.host.api.CatalogRoutes.Saved;
import io.tenure.host.json.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * The deleted names that have taken posts, which their next objects must refuse. They lie beside a
 * file of objects, since its readers take every line for one.
 */
record DeletedNames(Path objects) {
  record Line(String id, long postsAfterMs) {
    Line {
      Refusals.checkId(id);
      if (postsAfterMs <= 0) {
        throw new IllegalArgumentException("postsAfterMs must be positive");
      }
    }

    static Optional<Line> of(ObjectInfo tombstone) {
      var saved = new Saved(tombstone.id(), "", tombstone.envelope(), null, null);
      long fence = saved.body().envelope().getPostsAfterMs();
      return fence == 0 ? Optional.empty() : Optional.of(new Line(tombstone.id(), fence));
    }

    Saved at(@Nullable String home) {
      byte[] envelope = Envelope.newBuilder().setPostsAfterMs(postsAfterMs).build().toByteArray();
      return new Saved(id, "", Base64.getEncoder().encodeToString(envelope), null, home);
    }
  }

  static Path beside(Path export) {
    return Path.of(export + ".deleted");
  }

  /** Those of an export, or of the backup that the file is in. */
  void read(Consumer<Line> each) {
    // A backup's file is named for its own class, which need not be the one that is imported.
    String className = String.valueOf(objects.getFileName()).split(",", 2)[0];
    Optional<BackupFolder> backup = BackupFolder.around(objects, className);
    BackupFolder.Losses losses = backup.map(folder -> folder.open().losses()).orElse(null);
    if (losses != null) {
      backup
          .orElseThrow()
          .readAbsent(
              losses,
              absent -> {
                Long fence = absent.postsAfterMs();
                if (fence != null && absent.className().equals(className)) {
                  each.accept(new Line(absent.id(), fence));
                }
              });
    } else if (Files.exists(beside(objects))) {
      read(beside(objects), each);
    }
  }

  /** An export may replace an earlier one's list, and no other file. */
  static void requireReplaceable(Path export) {
    try {
      if (Files.exists(beside(export))) {
        read(beside(export), _ -> {});
      }
    } catch (CommandFailure foreign) {
      throw CommandFailure.badInput(
          beside(export) + " exists already, and the export needs that name; name a new file");
    }
  }

  private static void read(Path file, Consumer<Line> each) {
    long number = 0;
    try (var lines = Files.newBufferedReader(file)) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        number++;
        each.accept(Json.bind(Json.STRICT, line.getBytes(StandardCharsets.UTF_8), Line.class));
      }
    } catch (JacksonException bad) {
      throw CommandFailure.badInput(file + ":" + number + ": " + Json.explain(bad));
    } catch (IOException unreadable) {
      throw CommandFailure.badInput("cannot read " + file + ": " + unreadable);
    }
  }
}
