package io.tenure.core.gateway;

import io.tenure.protocol.wire.Tenancy;

/** The far end of a client's request. */
public interface Caller {
  /** Who its certificate says it is; empty without TLS. */
  String principal();

  /** Tells the client at once that an object is wanted. False if it cannot be told this way. */
  boolean tellWanted(Tenancy tenancy);
}
