package io.tenure.core.gateway;

import io.tenure.core.ownership.Owners;
import io.tenure.protocol.wire.Routes;

/** The far end of a client's request. */
public interface Caller extends Owners.Connection {
  /** Who its certificate says it is; empty without TLS. */
  String principal();

  /** Whether it has a connection of its own to this host, and that is still open. */
  default boolean connected() {
    return false;
  }

  /** Sends new routes, if it is {@link #connected}. They may be dropped. */
  default void tellRoutes(Routes routes) {}
}
