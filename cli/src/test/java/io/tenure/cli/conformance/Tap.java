package io.tenure.cli.conformance;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Stands between a client and a lab's hosts. It passes every request on, and edits the answers. */
final class Tap implements AutoCloseable {
  /** A notice has an empty request. The host is the address that the client knows. */
  record Exchange(String host, Request request, long askedNanos, Response response) {}

  interface Filter {
    /** Returns what the client is to get, or null for nothing. Throwing breaks the connection. */
    @Nullable Response pass(Exchange exchange) throws IOException, InterruptedException;
  }

  private interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final Map<String, String> fronts = new LinkedHashMap<>();
  private final Queue<Closeable> sockets = new ConcurrentLinkedQueue<>();
  private final Set<Long> positionsGiven = ConcurrentHashMap.newKeySet();
  private final Set<Socket> forgotten = ConcurrentHashMap.newKeySet();
  private volatile Filter filter = Exchange::response;

  Tap(List<String> hosts) throws IOException {
    for (String host : hosts) {
      var listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
      sockets.add(listener);
      String front = "127.0.0.1:" + listener.getLocalPort();
      fronts.put(host, front);
      int port = Integer.parseInt(host.substring(host.lastIndexOf(':') + 1));
      start(
          () -> {
            while (true) {
              Socket client = listener.accept();
              sockets.add(client);
              start(() -> relay(client, front, port), client);
            }
          },
          listener);
    }
  }

  List<String> addresses() {
    return List.copyOf(fronts.values());
  }

  /** Those of the leases and failures that the client has had, and zero for none. */
  Set<Long> positionsGiven() {
    return positionsGiven;
  }

  void filter(Filter next) {
    filter = next;
  }

  /** As a firewall that loses its table: the open connections go silent, and new ones work. */
  void forgetConnections() {
    sockets.stream()
        .filter(Socket.class::isInstance)
        .map(Socket.class::cast)
        .forEach(forgotten::add);
  }

  @Override
  public void close() throws IOException {
    for (Closeable socket : sockets) {
      socket.close();
    }
  }

  private void relay(Socket client, String front, int port) throws IOException {
    try (var host = new Socket(InetAddress.getLoopbackAddress(), port)) {
      client.setTcpNoDelay(true);
      host.setTcpNoDelay(true);
      var asked = new ConcurrentHashMap<Long, Exchange>();
      start(() -> relayAnswers(host, client, front, asked), client);
      var in = new DataInputStream(client.getInputStream());
      byte[] preamble = in.readNBytes(4);
      if (new String(preamble, US_ASCII).equals("TNC1")) {
        host.getOutputStream().write(preamble);
        while (true) {
          var request = Request.parseFrom(in.readNBytes(in.readInt()));
          if (forgotten.contains(client)) {
            continue;
          }
          asked.put(
              request.getId(),
              new Exchange(front, request, System.nanoTime(), Response.getDefaultInstance()));
          send(host.getOutputStream(), request.toByteArray());
        }
      }
    }
  }

  private void relayAnswers(Socket host, Socket client, String front, Map<Long, Exchange> asked)
      throws IOException, InterruptedException {
    var in = new DataInputStream(host.getInputStream());
    while (true) {
      Response response = disguise(Response.parseFrom(in.readNBytes(in.readInt())));
      Exchange open = asked.remove(response.getId());
      Response passed =
          filter.pass(
              open == null
                  ? new Exchange(front, Request.getDefaultInstance(), 0, response)
                  : new Exchange(front, open.request(), open.askedNanos(), response));
      if (passed != null && !forgotten.contains(client)) {
        positionsGiven.add(passed.getLease().getPosition());
        positionsGiven.add(passed.getFailure().getPosition());
        send(client.getOutputStream(), passed.toByteArray());
      }
    }
  }

  /** Or routes would lead the client past the tap. */
  private Response disguise(Response response) {
    if (!response.hasRoutes()) {
      return response;
    }
    var routes = response.getRoutes().toBuilder().clearHosts();
    response.getRoutes().getHostsList().forEach(host -> routes.addHosts(fronts.get(host)));
    return response.toBuilder().setRoutes(routes).build();
  }

  private static void send(OutputStream out, byte[] body) throws IOException {
    out.write(ByteBuffer.allocate(4 + body.length).putInt(body.length).put(body).array());
  }

  private static void start(Task task, Closeable socket) {
    Thread.startVirtualThread(
        () -> {
          try (socket) {
            task.run();
          } catch (IOException | InterruptedException ended) {
            // One side has hung up, and closing the socket tells the other.
          }
        });
  }
}
