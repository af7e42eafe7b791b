package io.tenure.client.port;

import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;

/** A stream of requests to one host. It may stall or break, but repeats nothing. */
public interface Connection {
  /** False, with nothing sent, if too much is already waiting to go. */
  boolean send(Request request);

  /** The listener hears nothing more. */
  void close();

  /** Whether the other machine has accepted it, though its host may have yet to say anything. */
  default boolean isConnected() {
    return true;
  }

  /** Whether it was made to a name with several addresses, so that the next may reach another. */
  default boolean isOneOfSeveral() {
    return false;
  }

  /** The client's side of a connection. */
  interface Listener {
    void received(Response response);

    /** Part of a large response came, so the host is not silent. */
    void receiving();

    /**
     * The connection is over.
     *
     * @param reached false only if no request can have reached the host
     */
    void closed(String reason, boolean reached);
  }
}
