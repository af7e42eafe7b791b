package io.tenure.protocol;

import io.tenure.protocol.wire.RequestOrBuilder;

/** What clients and hosts both need to know of a request. */
public final class Requests {
  private Requests() {}

  /** The size of the state that it carries. */
  public static int stateBytes(RequestOrBuilder request) {
    return (request.hasMint() ? request.getMint().getState() : request.getWrite().getState())
        .size();
  }
}
