package io.tenure.peers.jraft;

import io.tenure.peers.common.OwnershipPeer;
import io.tenure.peers.common.Servers;
import io.tenure.peers.common.Trouble.Leader;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.util.List;

/** Speaks to the leader's {@link Machine} over one pipelined connection. */
final class JraftPeer extends OwnershipPeer {
  private final Frames server;

  private JraftPeer(Socket socket) throws IOException {
    server = new Frames(socket);
    server.start(this::answer, this::fail);
  }

  static Leader findLeader(List<Integer> ports) throws IOException {
    var none = new IOException("No leader");
    for (int index = 0; index < ports.size(); index++) {
      try {
        var socket = new Socket(Servers.ADDRESS, ports.get(index));
        var peer = new JraftPeer(socket);
        if (peer.leads()) {
          return new Leader(index, peer);
        }
        socket.close();
      } catch (ConnectException down) {
        none.addSuppressed(down);
      }
    }
    throw none;
  }

  @Override
  protected void send(byte[] request) {
    server.send(request);
  }
}
