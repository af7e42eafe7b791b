package io.tenure.host.net;

import io.tenure.core.port.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A proxy that can forget its connections: it goes on reading them, and passes nothing on. */
final class Middlebox implements AutoCloseable {
  private final ServerSocket port = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private volatile List<Socket> forgotten = List.of();
  private volatile int millisPerRead;

  Middlebox(Address target) throws IOException {
    InetSocketAddress behind = Endpoints.resolve(target);
    Thread.startVirtualThread(() -> accept(behind));
  }

  Address address() {
    return new Address("127.0.0.1:" + port.getLocalPort());
  }

  void forget() {
    forgotten = List.copyOf(sockets);
  }

  /** To about 100 KB a second. */
  void throttle() {
    millisPerRead = 10;
  }

  @Override
  public void close() throws IOException {
    port.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void accept(InetSocketAddress behind) {
    try {
      while (true) {
        Socket near = port.accept();
        var far = new Socket(behind.getAddress(), behind.getPort());
        sockets.addAll(List.of(near, far));
        Thread.startVirtualThread(() -> pass(near, far));
        Thread.startVirtualThread(() -> pass(far, near));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void pass(Socket from, Socket to) {
    var bytes = new byte[1024];
    try {
      for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
        if (!forgotten.contains(from)) {
          to.getOutputStream().write(bytes, 0, count);
        }
        Thread.sleep(millisPerRead);
      }
    } catch (IOException | InterruptedException closed) {
      // So is this connection.
    }
  }
}
