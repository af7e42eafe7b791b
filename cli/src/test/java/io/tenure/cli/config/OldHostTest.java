package io.tenure.cli.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.tenure.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OldHostTest {
  private static final String CLUSTER =
      """
      {"formed": true, "leader": "h1", "voters": ["h1"], "votersWanted": 1,
       "hosts": [{"name": "h1", "address": "h1:7400", "up": true, "tags": {}, "voter": true MORE}]}
      """;

  private static final String STATUS =
      """
      {"host": "use/h1", "version": 2, "settled": true, "clusters": [], "lagging": [],
       "unfinished": [], "stranded": [], "unprotected": [], "protectedClasses": ["mail"],
       "safeToSwitchOff": ["deu"]}
      """;

  private final List<String> methods = new CopyOnWriteArrayList<>();
  private final StringWriter said = new StringWriter();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "class apply FILE",
        "config add deu",
        "config inject use,deu --after 1",
        "config retire deu",
        "config abandon deu",
        "config give-up use"
      })
  void isAskedForNoChangeThatItCannotCheck(String command, @TempDir Path folder)
      throws IOException {
    Path file =
        Files.writeString(folder.resolve("classes.yaml"), "mail: {replicas: 1, survive: rack}");
    String[] args = command.split(" ", -1);
    args[2] = args[2].replace("FILE", file.toString());

    assertThat(run(CLUSTER.replace("MORE", ""), args)).isEqualTo(1);
    assertThat(run(CLUSTER.replace("MORE", ", \"release\": \"0.3.0\""), args)).isEqualTo(1);

    assertThat(
            run(
                CLUSTER
                    .replace("\"formed\"", "\"release\": \"0.4.0\", \"formed\"")
                    .replace("MORE", ""),
                args))
        .isEqualTo(1);

    assertThat(methods).containsOnly("GET");
    assertThat(said.toString()).contains("before 0.4.1", "command of its own release");
  }

  @Test
  void itsWordOnWhatIsSafeIsNotPassedOn() throws IOException {
    assertThat(run(STATUS, "status")).isEqualTo(1);

    assertThat(said.toString())
        .contains("before 0.4.1")
        .doesNotContain("Would survive", "Safe to switch off");
  }

  private int run(String answer, String... command) throws IOException {
    byte[] body = answer.getBytes(UTF_8);
    var host = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    host.createContext(
        "/",
        exchange -> {
          try (exchange) {
            methods.add(exchange.getRequestMethod());
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    host.start();
    String[] args =
        Stream.concat(
                Stream.of(command), Stream.of("--host", "127.0.0.1:" + host.getAddress().getPort()))
            .toArray(String[]::new);
    var out = new PrintWriter(said, true);
    int status = Main.commandLine(args).setOut(out).setErr(out).execute(args);
    host.stop(0);
    return status;
  }
}
