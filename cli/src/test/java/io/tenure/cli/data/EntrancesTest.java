package io.tenure.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tenure.cli.HostClient;
import io.tenure.host.json.Json;
import io.tenure.host.status.HttpAddresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class EntrancesTest {
  private final HttpServer named = server();
  private final HttpServer cutOff = server();

  EntrancesTest() throws IOException {}

  @AfterEach
  void stop() {
    named.stop(0);
    cutOff.stop(0);
  }

  @Test
  void aHostThatOnlyRefusesIsNamedAndPassedOver() {
    var entry = new HttpAddresses.Entry(url(cutOff), "1");
    answer(named, "/v1/http-addresses", 200, new HttpAddresses.Listing(List.of(entry)));
    answer(named, "/step", 200, Map.of("by", "named"));
    answer(cutOff, "/v1/http-address", 200, entry);
    answer(cutOff, "/step", 503, Map.of("error", "UNAVAILABLE", "message", "out of touch"));
    var entrances = new Entrances(new HostClient(url(named)), "use");
    Supplier<Object> step = () -> entrances.call(at -> at.get("/step", Map.class)).get("by");

    assertThatThrownBy(step::get).hasMessageContainingAll("out of touch", url(cutOff));
    assertThat(Backoff.retrying(step)).isEqualTo("named");
  }

  @Test
  void theNamedHostGetsNoStateThatTheRulesExcludeItFromThoughNoOtherAnswers() {
    answer(named, "/v1/http-addresses", 200, new HttpAddresses.Listing(List.of()));
    answer(named, "/v1/http-address", 409, Map.of("error", "RULES_UNMET", "message", "excluded"));
    answer(named, "/step", 200, Map.of("by", "named"));
    var entrances = new Entrances(new HostClient(url(named)), "use");

    assertThatThrownBy(() -> entrances.carry("secrets", null, at -> at.get("/step", Map.class)))
        .hasMessageContainingAll("secrets exclude this host", "--host");
    assertThat(entrances.call(at -> at.get("/step", Map.class)).get("by")).isEqualTo("named");
  }

  private static HttpServer server() throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.start();
    return server;
  }

  private static String url(HttpServer server) {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private static void answer(HttpServer server, String path, int status, Object body) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            byte[] bytes = Json.write(body);
            exchange.sendResponseHeaders(status, bytes.length);
            exchange.getResponseBody().write(bytes);
          }
        });
  }
}
