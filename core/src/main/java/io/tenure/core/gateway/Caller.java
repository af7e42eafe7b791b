package io.tenure.core.gateway;

import io.tenure.protocol.wire.Routes;
import io.tenure.protocol.wire.Tenancy;

/** The far end of a client's request. */
public interface Caller {
  /** Who its certificate says it is; empty without TLS. */
  String principal();

  /** Tells the client at once that an object is wanted. False if it cannot be told this way. */
  boolean tellWanted(Tenancy tenancy);

  /** Whether it has a connection of its own to this host, and that is still open. */
  default boolean connected() {
    return false;
  }

  /** Sends new routes, if it is {@link #connected}. They may be dropped. */
  default void tellRoutes(Routes routes) {}
}
