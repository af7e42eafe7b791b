package io.tenure.cli.data;

import com.google.protobuf.ByteString;
import io.tenure.core.backup.Restores;
import io.tenure.core.record.Wrapped;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An archive's list of erased objects, as a restore needs it. */
public interface Erased {
  /** The archive's module provides this, since only it has the libraries. */
  interface Reader {
    Erased at(String place) throws IOException;
  }

  /** When the object's name had last been erased before it was made; zero if never. */
  static long markIn(byte @Nullable [] envelope) {
    return envelope == null
        ? 0
        : Wrapped.imported(ByteString.copyFrom(envelope), ByteString.EMPTY)
            .envelope()
            .getErasedMs();
  }

  long archive();

  String group();

  /** Those whose names it has. A release before 0.5.1 kept only hashes. */
  List<Restores.Erasure> named() throws IOException;

  enum Fate {
    KEPT,
    /** The mark and the clocks disagree. Either they are wrong, or a mark was lost. */
    UNSURE,
    ERASED
  }

  /** What has become of the object that had this {@linkplain #markIn mark} between these times. */
  Fate fateOf(String className, String id, long mark, long askedMs, long takenMs);
}
