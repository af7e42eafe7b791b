package io.tenure.client;

import io.tenure.client.port.ClientPorts;
import io.tenure.client.port.Connection;
import io.tenure.protocol.wire.Origin;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A connection that carries only pings until its host has shown itself to be of the client's {@link
 * Home}. So no call reaches a stranger, and no stranger's answer is believed.
 */
final class VettedConnection implements Connection, Connection.Listener {
  /** The id of the first ping, which no other request has. */
  private static final long GREETING = Long.MAX_VALUE;

  private final Home home;
  private final String address;

  private final Connection socket;
  private final List<Request> early = new ArrayList<>();
  private Connection.Listener listener;
  private @Nullable Origin origin;
  private boolean admitted;
  private boolean closed;

  VettedConnection(ClientPorts ports, Home home, String address, Connection.Listener listener) {
    this.home = home;
    this.address = address;
    this.listener = listener;
    socket = ports.connect(address, this);
    socket.send(Request.newBuilder().setId(GREETING).build());
  }

  void handTo(Connection.Listener next) {
    listener = next;
  }

  @Override
  public boolean isConnected() {
    return socket.isConnected();
  }

  boolean isAdmitted() {
    return admitted;
  }

  @Override
  public boolean send(Request request) {
    if (admitted || request.getCallCase() == Request.CallCase.CALL_NOT_SET) {
      return socket.send(request);
    }
    return early.add(request);
  }

  @Override
  public boolean isOneOfSeveral() {
    return socket.isOneOfSeveral();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      socket.close();
      if (origin == null) {
        home.heard(address, null);
      }
    }
  }

  @Override
  public void received(Response response) {
    Origin host = origin;
    if (response.getId() == GREETING) {
      greeted(response);
    } else if (host == null || !admitted) {
      listener.received(response);
    } else {
      // More may be known of the home by now than when the host was admitted.
      String objection = home.objectionTo(host);
      if (objection == null && response.hasLease()) {
        objection = home.objectionTo(host, response.getLease());
      }
      if (objection == null) {
        listener.received(response);
      } else {
        hangUp(objection);
      }
    }
  }

  @Override
  public void receiving() {
    listener.receiving();
  }

  @Override
  public void closed(String reason, boolean reached) {
    close();
    listener.closed(reason, reached && admitted);
  }

  private void greeted(Response answer) {
    if (answer.hasFailure()) {
      hangUp(answer.getFailure().getMessage());
      return;
    }
    listener.receiving();
    origin = answer.getOrigin();
    home.heard(address, answer.getOrigin());
    home.whenKnown(() -> judge(answer.getOrigin()));
  }

  private void judge(Origin host) {
    if (closed) {
      return;
    }
    String objection = home.objectionTo(host);
    if (objection != null) {
      hangUp(objection);
      return;
    }
    admitted = true;
    if (early.stream().allMatch(socket::send)) {
      early.clear();
    } else {
      hangUp("too much waits to go to it");
    }
  }

  private void hangUp(String reason) {
    closed(reason, true);
  }
}
