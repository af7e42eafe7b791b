package io.tenure.archive.files;

import java.io.IOException;

/** A file whose bytes are not those that were written. */
public final class DamagedFile extends IOException {
  private static final long serialVersionUID = 1;

  DamagedFile(String file, String why) {
    super(
        "%s is damaged: %s. Put a sound copy there, or delete it and do without what it had"
            .formatted(file, why));
  }

  DamagedFile(String file, RuntimeException cause) {
    this(file, String.valueOf(cause.getMessage()));
    initCause(cause);
  }
}
