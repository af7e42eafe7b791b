package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.host.api.config.ConfigDocument;
import io.tenure.protocol.wire.ErrorCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The clusters that an import's lines may name as their home. The host is asked once for each. */
final class Homes {
  private final HostClient host;
  private final Map<@Nullable String, Entrances> joined = new HashMap<>();

  Homes(HostClient host) {
    this.host = host;
  }

  /** A null home is the host's own cluster. */
  void requireJoined(@Nullable String home, Supplier<String> where) {
    if (joined.containsKey(home)) {
      return;
    }
    List<String> clusters =
        Backoff.retrying(() -> host.get("/v1/config", ConfigDocument.class)).clusters();
    if (home == null ? !ownIsJoined() : !clusters.contains(home)) {
      throw CommandFailure.of(
          ErrorCode.NOT_JOINED,
          "%s: %s is not joined, so nothing was loaded; name one of %s with --home"
              .formatted(
                  where.get(), home == null ? "the host's cluster" : "cluster " + home, clusters));
    }
    joined.put(home, new Entrances(host, home));
  }

  /** For a home that has been checked. */
  Entrances entrances(@Nullable String home) {
    Entrances found = joined.get(home);
    if (found == null) {
      throw CommandFailure.badInput("the file was changed while it was being imported");
    }
    return found;
  }

  int hosts() {
    return joined.values().stream().mapToInt(Entrances::count).sum();
  }

  private boolean ownIsJoined() {
    try {
      host.get("/health", Map.class);
      return true;
    } catch (CommandFailure unready) {
      // Any other cause may pass, and loading waits for it.
      return unready.code() != ErrorCode.NOT_JOINED;
    }
  }
}
