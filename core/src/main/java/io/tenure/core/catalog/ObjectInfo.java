package io.tenure.core.catalog;

import com.google.protobuf.ByteString;
import io.tenure.core.record.Epochs;
import io.tenure.core.record.Stamps;
import io.tenure.core.record.Wrapped;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.HostNote;
import io.tenure.core.wire.Stamp;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An object as it was when its home was asked.
 *
 * @param home null where a listing knows only the name
 * @param owner the owning session's label, if there is one and it was asked for
 * @param state in base64, if asked for
 * @param envelope with the state, its letters and open tickets, if it has any; in base64
 * @param placement where the replicas are and why, if asked for
 * @param directory with the placement of a name, the clusters that keep its directory entry
 * @param changed null for a version from before every host ran 0.4.0
 */
public record ObjectInfo(
    String id,
    boolean deleted,
    @Nullable String home,
    @Nullable String owner,
    @Nullable String epoch,
    long version,
    @Nullable String state,
    @Nullable String envelope,
    @Nullable List<Place> placement,
    @Nullable List<String> directory,
    @Nullable Changed changed) {

  private static final int DESCRIPTION_BYTES = 300;

  /**
   * How a version came about.
   *
   * @param at by its host's clock
   * @param by its session's label
   * @param certificate who that session's certificate says it is; empty without TLS
   */
  public record Changed(String at, String kind, String by, String certificate) {
    static @Nullable Changed of(Stamp stamp) {
      return stamp.getTimeMs() == 0
          ? null
          : new Changed(
              Instant.ofEpochMilli(stamp.getTimeMs()).toString(),
              stamp.getCause().name().toLowerCase(Locale.ROOT),
              stamp.getWriter(),
              stamp.getPrincipal());
    }
  }

  /** One host of the home cluster: which replica it has, if any, and why. */
  public record Place(String host, String replica, String why) {}

  static ObjectInfo nameOnly(String id) {
    return new ObjectInfo(id, false, null, null, null, 0, null, null, null, null, null);
  }

  static ObjectInfo of(
      String id,
      String home,
      Head head,
      @Nullable String owner,
      @Nullable ByteString body,
      @Nullable List<HostNote> placement) {
    Wrapped parts = body == null ? null : Wrapped.of(head.getWrapping(), body);
    ByteString envelope = parts == null ? ByteString.EMPTY : parts.exported(head);
    return new ObjectInfo(
        id,
        head.getKind() == Head.Kind.DELETED,
        home,
        owner,
        Long.toString(Epochs.of(head)),
        head.getVersion(),
        parts == null ? null : base64(parts.state()),
        envelope.isEmpty() ? null : base64(envelope),
        placement == null
            ? null
            : placement.stream()
                .map(note -> new Place(note.getHost(), note.getReplica(), note.getWhy()))
                .toList(),
        null,
        Changed.of(Stamps.of(head)));
  }

  /** About how much memory it holds. */
  public int bytes() {
    return DESCRIPTION_BYTES
        + (state == null ? 0 : state.length())
        + (envelope == null ? 0 : envelope.length());
  }

  ObjectInfo withDirectory(List<String> clusters) {
    return new ObjectInfo(
        id, deleted, home, owner, epoch, version, state, envelope, placement, clusters, changed);
  }

  private static String base64(ByteString bytes) {
    return Base64.getEncoder().encodeToString(bytes.toByteArray());
  }
}
