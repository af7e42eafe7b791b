package io.tenure.archive.files;

import io.tenure.archive.bucket.Bucket;
import io.tenure.cli.CommandFailure;
import io.tenure.cli.cluster.ArchivedEras;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads every file's footer, since a group that was put back may have gone on in an earlier era.
 */
public final class HighestEra implements ArchivedEras {
  @Override
  public int highest(String place, @Nullable String group) throws IOException {
    Archive archive = Archive.open(place);
    archive.requireGroup(group);
    return Archive.steadily(
        () -> {
          List<Series> all = Series.among(Bucket.at(place).list("changes/"));
          if (all.isEmpty()) {
            throw CommandFailure.refused(place + " has no changes; give --above-era instead");
          }
          int highest = 0;
          for (Series series : all) {
            for (Series.Piece piece : series.pieces()) {
              highest = Math.max(highest, archive.coverage(piece.item()).era());
            }
          }
          return highest;
        });
  }
}
