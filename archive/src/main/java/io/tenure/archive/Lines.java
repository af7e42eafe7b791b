package io.tenure.archive;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.tenure.archive.files.Change;
import io.tenure.archive.files.Gap;
import java.time.Instant;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The JSON that the commands print. */
final class Lines {
  /**
   * One change.
   *
   * @param order ranks an object's changes, as text
   */
  @SuppressWarnings("ArrayRecordComponent") // Only printed.
  record Changed(
      @JsonProperty("class") String className,
      String id,
      String order,
      long version,
      String kind,
      boolean deleted,
      String time,
      String writer,
      String certificate,
      String cluster,
      byte @Nullable [] state,
      byte @Nullable [] envelope) {}

  /** No {@code from}: since ever. No {@code until}: it goes on. */
  record Missing(String kind, String cluster, @Nullable String from, @Nullable String until) {}

  private Lines() {}

  static Changed of(String className, Change change, boolean withState) {
    HexFormat hex = HexFormat.of();
    return new Changed(
        className,
        change.id(),
        hex.toHexDigits(change.generation()) + hex.toHexDigits(change.sequence()),
        change.version(),
        change.kind(),
        change.deleted(),
        time(change.timeMs()),
        change.writer(),
        change.certificate(),
        change.cluster(),
        withState ? change.state() : null,
        change.envelope().length > 0 ? change.envelope() : null);
  }

  static Missing of(Gap gap) {
    return new Missing(
        "gap",
        gap.cluster(),
        gap.fromMs() == 0 ? null : time(gap.fromMs()),
        gap.throughMs() == Gap.OPEN ? null : time(gap.throughMs()));
  }

  static String time(long ms) {
    return Instant.ofEpochMilli(ms).toString();
  }
}
