package io.tenure.protocol;

import io.tenure.protocol.wire.RequestOrBuilder;

/** What clients and hosts both need to know of a request. */
public final class Requests {
  private Requests() {}

  /** The least {@code api_level} at which it may be sent. */
  public static int apiLevel(RequestOrBuilder request) {
    boolean newCall = request.hasPrefetch() || request.hasReserve();
    return newCall || request.getWrite().getRelease() || request.getMint().hasState() ? 1 : 0;
  }

  /** The size of the state that it carries. */
  public static int stateBytes(RequestOrBuilder request) {
    return (request.hasMint() ? request.getMint().getState() : request.getWrite().getState())
        .size();
  }
}
