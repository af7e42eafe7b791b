package io.tenure.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tenure.cli.HostClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class VisitTest {
  private final List<String> answered = new CopyOnWriteArrayList<>();

  @Test
  void aHostThatWantsItsGroupNamedIsAskedForItOnce() throws IOException {
    var server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::answer);
    server.start();
    try {
      var host = new HostClient("127.0.0.1:" + server.getAddress().getPort());
      new Visit(host, ObjectName.parse("inventory/ann")).close();
      new Visit(host, ObjectName.parse("inventory/bob")).close();
    } finally {
      server.stop(0);
    }

    assertThat(answered)
        .containsExactly(
            "/v1/status", "/v1/sessions", "/v1/sessions/7", "/v1/sessions", "/v1/sessions/7");
  }

  /** As a host does without TLS, beyond loopback. */
  private void answer(HttpExchange call) throws IOException {
    String path = call.getRequestURI().getPath();
    String body = new String(call.getRequestBody().readAllBytes(), UTF_8);
    boolean refused = path.equals("/v1/sessions") && !body.contains("1x9k2ab");
    String answer =
        refused
            ? "{'error': 'INVALID', 'message': 'name the group'}"
            : "{'group': '1x9k2ab', 'session': '7', 'ttlMs': 600000, 'apiLevel': 3, 'position': '1'}";
    if (!refused) {
      answered.add(path);
    }
    call.sendResponseHeaders(refused ? 400 : 200, 0);
    call.getResponseBody().write(answer.replace('\'', '"').getBytes(UTF_8));
    call.close();
  }
}
