package io.tenure.core.shard;

import org.jspecify.annotations.Nullable;

/** Which hosts can be members now. Only the controller's leader hears the reports behind it. */
public interface HostHealth {
  /** Whether the host is on the roster, up, and not blamed for late or broken replication. */
  default boolean usable(String host) {
    return whyUnusable(host) == null;
  }

  @Nullable String whyUnusable(String host);

  /** Whether a new leader is still trying the hosts, and so may know only part of a loss. */
  boolean callingRoll();

  /** Called when {@link #usable} may have changed for some host, and when a roll call ends. */
  void onChange(Runnable listener);
}
