package io.tenure.cli.guard;

import static io.tenure.cli.guard.LocalGroup.until;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tenure.cli.guard.LocalGroup.Ran;
import io.tenure.host.Host;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands that spread their calls over a cluster's hosts, seen by a tap before each host. */
class ExcludedEntranceTest {
  private static final String STATE = "a secret.";
  private static final String ENCODED =
      Base64.getEncoder().encodeToString(STATE.getBytes(ISO_8859_1));

  @TempDir Path folder;

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Tap> taps = new ArrayList<>();
  private final Set<String> sawStates = ConcurrentHashMap.newKeySet();

  private record Tap(String name, HttpServer server, String hostsUrl) {
    String url() {
      return "http://127.0.0.1:" + server.getAddress().getPort();
    }
  }

  @AfterEach
  void stop() {
    taps.forEach(tap -> tap.server().stop(0));
    threads.shutdownNow();
  }

  @Test
  void importsBackupsAndRestoresSendNoStateThroughAnExcludedHost() throws IOException {
    try (var group = new LocalGroup(folder, null, null)) {
      for (Host host : group.hosts) {
        tap("h" + (taps.size() + 1), host);
      }
      Path classes =
          Files.writeString(
              folder.resolve("classes.yaml"),
              "secrets: {survive: rack, replicas: 2, rules: [host != h1]}");
      until(() -> run("class", "apply", classes, "--wait"));
      Path objects =
          Files.write(
              folder.resolve("objects.jsonl"),
              IntStream.range(0, 2_000)
                  .mapToObj(n -> "{\"id\": \"p%d\", \"state\": \"%s\"}".formatted(n, ENCODED))
                  .toList());
      Path backup = folder.resolve("backup");

      assertThat(hostsThatSeeStatesIn("import", "secrets", objects)).containsOnly("h2", "h3");
      assertThat(hostsThatSeeStatesIn("backup", backup)).containsOnly("h2", "h3");
      assertThat(hostsThatSeeStatesIn("restore", "--overwrite", backup)).containsOnly("h2", "h3");
      assertThat(hostsThatSeeStatesIn("import", "inventory", objects)).contains("h1");
      assertThat(group.bugs).isEmpty();
    }
  }

  private Set<String> hostsThatSeeStatesIn(Object... command) {
    sawStates.clear();
    run(command);
    return sawStates;
  }

  private void run(Object... command) {
    Ran ran =
        LocalGroup.tenure(
            Stream.concat(Stream.of(command), Stream.of("--host", taps.get(1).url())).toArray());
    assertThat(ran.status()).as(ran.output()).isZero();
  }

  private void tap(String name, Host host) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    var tap = new Tap(name, server, host.httpUrl());
    server.createContext("/", exchange -> passOn(tap, exchange));
    server.setExecutor(threads);
    server.start();
    taps.add(tap);
  }

  private void passOn(Tap tap, HttpExchange exchange) throws IOException {
    try (exchange) {
      var uri = URI.create(tap.hostsUrl() + exchange.getRequestURI());
      var onward = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
      onward.setRequestMethod(exchange.getRequestMethod());
      exchange
          .getRequestHeaders()
          .forEach((name, values) -> onward.setRequestProperty(name, values.getFirst()));
      byte[] request = exchange.getRequestBody().readAllBytes();
      if (request.length > 0) {
        onward.setDoOutput(true);
        onward.getOutputStream().write(request);
      }
      int status = onward.getResponseCode();
      var body = status < 400 ? onward.getInputStream() : onward.getErrorStream();
      String answer = new String(body.readAllBytes(), ISO_8859_1);
      if (answer.contains(STATE) || new String(request, ISO_8859_1).contains(ENCODED)) {
        sawStates.add(tap.name());
      }
      for (Tap each : taps) {
        answer = answer.replace(each.hostsUrl(), each.url());
      }
      exchange.getResponseHeaders().set("Content-Type", onward.getContentType());
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(answer.getBytes(ISO_8859_1));
    }
  }
}
