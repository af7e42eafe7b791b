package io.tenure.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.tenure.core.gateway.Origins;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The command, at a host that takes it for a caller from beyond loopback. */
class NamingTheGroupTest {
  private final List<String> asked = new CopyOnWriteArrayList<>();
  private HttpServer host;
  private HostClient client;

  @BeforeEach
  void start() throws IOException {
    host = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    host.createContext(
        "/",
        call -> {
          String target = call.getRequestURI().toString();
          asked.add(target);
          boolean served = target.equals("/v1/status") || target.contains("group=");
          String refusal = "{\"error\":\"INVALID\",\"message\":\"" + Origins.UNNAMED + "\"}";
          byte[] answer = (served ? "{\"group\":\"own\"}" : refusal).getBytes(UTF_8);
          call.sendResponseHeaders(served ? 200 : 400, answer.length);
          call.getResponseBody().write(answer);
          call.close();
        });
    host.start();
    client = new HostClient("127.0.0.1:" + host.getAddress().getPort());
  }

  @AfterEach
  void stop() {
    host.stop(0);
  }

  @Test
  void theFirstHostsGroupIsNamedInEveryLaterCallToAnyHost() {
    client.post("/v1/repair/pause", Map.of(), Map.class);
    client.at(client.url(), Duration.ofSeconds(30)).get("/v1/top?seconds=1", Map.class);

    assertThat(asked)
        .containsExactly(
            "/v1/repair/pause",
            "/v1/status",
            "/v1/repair/pause?group=own",
            "/v1/top?seconds=1&group=own");
  }

  @Test
  void aGroupThatWasGivenIsNamedFromTheFirstCall() {
    client.meanGroup("given");
    client.get("/v1/status", Map.class);

    assertThat(asked).containsExactly("/v1/status?group=given");
  }
}
