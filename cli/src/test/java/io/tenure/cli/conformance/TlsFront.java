package io.tenure.cli.conformance;

import io.tenure.core.port.Address;
import io.tenure.host.net.Endpoints;
import io.tenure.protocol.tls.CertificateFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Speaks TLS under a host's certificate, in front of a host that has none. */
final class TlsFront implements AutoCloseable {
  private final ServerSocket port;
  private final List<Socket> accepted = new CopyOnWriteArrayList<>();

  TlsFront(Path certificate, String host) throws IOException {
    var sockets = CertificateFile.open(certificate).context().getServerSocketFactory();
    port = sockets.createServerSocket(0, 50, InetAddress.getLoopbackAddress());
    Thread.startVirtualThread(() -> serve(Endpoints.resolve(new Address(host))));
  }

  String address() {
    return "127.0.0.1:" + port.getLocalPort();
  }

  int connectionsSoFar() {
    return accepted.size();
  }

  private void serve(InetSocketAddress host) {
    try {
      while (true) {
        Socket outer = port.accept();
        accepted.add(outer);
        var inner = new Socket(host.getAddress(), host.getPort());
        Thread.startVirtualThread(() -> copy(outer, inner));
        Thread.startVirtualThread(() -> copy(inner, outer));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private static void copy(Socket from, Socket to) {
    try (from;
        to) {
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException hungUp) {
      // Both are closed, which tells the other end.
    }
  }

  @Override
  public void close() throws IOException {
    port.close();
    for (Socket each : accepted) {
      each.close();
    }
  }
}
