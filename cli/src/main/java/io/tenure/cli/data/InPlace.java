package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.protocol.wire.ErrorCode;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** An operator's write by an update, which moves nothing and evicts nobody. */
final class InPlace {
  private static final int ROUNDS = 20;

  private final HostClient host;
  private final ObjectName object;

  /** An attempt at the present update may have been saved. */
  private boolean unsure;

  private record Seen(long version, @Nullable String tag) {}

  InPlace(HostClient host, ObjectName object) {
    this.host = host;
    this.object = object;
  }

  /**
   * Gives the new version. Empty if nothing was saved, and a take may fare better: the object is
   * owned, absent, lost or very busy, or the group has older hosts.
   *
   * @param check throws unless the object may be changed from that version
   */
  OptionalLong write(byte[] state, LongConsumer check) {
    for (int round = 0; round < ROUNDS; round++) {
      Seen seen = look();
      if (seen == null || seen.tag() == null) {
        break;
      }
      check.accept(seen.version());
      try {
        return OptionalLong.of(update(seen.tag(), state).version());
      } catch (CommandFailure failure) {
        ErrorCode code = failure.code();
        if (unsure && code != ErrorCode.CONFLICT) {
          throw failure.reworded(
              failure.getMessage()
                  + ". An earlier try may have taken effect; see `tenure object show`");
        } else if (callsForATake(code)) {
          break;
        } else if (code != ErrorCode.CONFLICT && code != ErrorCode.WRONG_VERSION) {
          throw failure;
        }
      }
    }
    return OptionalLong.empty();
  }

  private @Nullable Seen look() {
    try {
      return Backoff.retrying(() -> host.get(pathOf("look"), Seen.class));
    } catch (CommandFailure failure) {
      if (callsForATake(failure.code())) {
        return null;
      }
      throw failure;
    }
  }

  private Seen update(String tag, byte[] state) {
    String key = UUID.randomUUID().toString();
    var body = Map.of("tag", tag, "key", key, "state", state, "writer", Visit.LABEL);
    unsure = false;
    return Backoff.retrying(
        () -> {
          try {
            return host.post(pathOf("update"), body, Seen.class);
          } catch (CommandFailure failure) {
            unsure |= failure.code() == ErrorCode.UNKNOWN;
            throw failure;
          }
        });
  }

  private static boolean callsForATake(@Nullable ErrorCode code) {
    return code == ErrorCode.OWNED || code == ErrorCode.NOT_FOUND || code == ErrorCode.LOST;
  }

  private String pathOf(String call) {
    return object.path() + "/" + call;
  }
}
