package io.tenure.protocol;

import io.tenure.protocol.wire.RequestOrBuilder;

/** What clients and hosts both need to know of a request. */
public final class Requests {
  private Requests() {}

  /** The least {@code api_level} at which it may be sent. */
  public static int apiLevel(RequestOrBuilder request) {
    return request.getWrite().getRelease() ? 1 : 0;
  }
}
