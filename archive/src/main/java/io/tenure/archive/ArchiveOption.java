package io.tenure.archive;

import io.tenure.archive.files.Archive;
import io.tenure.cli.CommandFailure;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin of commands that read an archive. */
final class ArchiveOption {
  @Option(
      names = "--archive",
      paramLabel = "PLACE",
      defaultValue = "${env:TENURE_ARCHIVE}",
      description =
          "The folder or s3://BUCKET/PREFIX that `tenure archive` fills. Default: TENURE_ARCHIVE.")
  @Nullable String place;

  String named() {
    if (place == null) {
      throw CommandFailure.badInput("name the archive with --archive or TENURE_ARCHIVE");
    }
    return place;
  }

  Archive open() throws IOException {
    return Archive.open(named());
  }

  Archive openWith(String className) throws IOException {
    Archive archive = open();
    if (archive.series(className).isEmpty()) {
      throw CommandFailure.refused(
          "the archive has nothing of class %s; give it 'history: true', and run `tenure archive`"
              .formatted(className));
    }
    return archive;
  }
}
