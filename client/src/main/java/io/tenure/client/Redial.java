package io.tenure.client;

import io.tenure.client.port.ClientPorts;
import io.tenure.client.port.Connection;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Dials a silent host again, beside the connection that it has. A firewall may have forgotten that
 * one, or TCP may be backing off after an outage. Hanging up instead would cost a host that has
 * only stalled every open call.
 */
final class Redial {
  /** Below that of the greeting, and above that of any call. */
  private static final long PING = Long.MAX_VALUE - 1;

  /** A host hangs up on a handshake by then. */
  private static final long GIVE_UP_NANOS = 10_000_000_000L;

  private final ClientPorts ports;
  private final Home home;
  private final String address;

  private final Consumer<VettedConnection> takeOver;
  private final List<Dial> dials = new ArrayList<>(0);

  /** The first connection that answers goes to {@code takeOver}. */
  Redial(ClientPorts ports, Home home, String address, Consumer<VettedConnection> takeOver) {
    this.ports = ports;
    this.home = home;
    this.address = address;

    this.takeOver = takeOver;
  }

  /** Does nothing once a dial has been accepted, since then it is the host that is slow. */
  void dial() {
    if (dials.stream().noneMatch(dial -> dial.connection.isConnected())) {
      var dial = new Dial();
      dials.add(dial);
      ports.after(GIVE_UP_NANOS, dial::drop);
    }
  }

  void cancel() {
    while (!dials.isEmpty()) {
      dials.get(0).drop();
    }
  }

  private final class Dial implements Connection.Listener {
    final VettedConnection connection = new VettedConnection(ports, home, address, this);

    Dial() {
      connection.send(Request.newBuilder().setId(PING).build());
    }

    void drop() {
      if (dials.remove(this)) {
        connection.close();
      }
    }

    @Override
    public void received(Response response) {
      if (response.getId() == PING && response.hasDone() && connection.isAdmitted()) {

        dials.remove(this);
        cancel();
        takeOver.accept(connection);
      } else {
        drop();
      }
    }

    @Override
    public void receiving() {}

    @Override
    public void closed(String reason, boolean reached) {
      drop();
    }
  }
}
