package io.tenure.cli.cluster;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** What the archive's module offers {@code cluster recover}, which cannot depend on it. */
public interface ArchivedEras {
  /** The highest era that the archive has seen. It is refused if that is another group's. */
  int highest(String place, @Nullable String group) throws IOException;
}
