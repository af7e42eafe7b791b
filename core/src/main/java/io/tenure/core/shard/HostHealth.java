package io.tenure.core.shard;

import org.jspecify.annotations.Nullable;

/** Which hosts can be members now. Only the controller's leader hears the reports behind it. */
public interface HostHealth {
  /** Whether the host is on the roster, up, and not blamed for late or broken replication. */
  default boolean usable(String host) {
    return whyUnusable(host) == null;
  }

  @Nullable String whyUnusable(String host);

  /** Called when {@link #usable} may have changed for some host. */
  void onChange(Runnable listener);
}
