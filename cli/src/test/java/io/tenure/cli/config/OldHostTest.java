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
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OldHostTest {
  private static final byte[] CLUSTER_OF_0_2 =
      """
      {"formed": true, "leader": "h1", "voters": ["h1"], "votersWanted": 1,
       "hosts": [{"name": "h1", "address": "h1:7400", "up": true, "tags": {}, "voter": true}]}
      """
          .getBytes(UTF_8);

  @ParameterizedTest
  @ValueSource(strings = {"class apply FILE", "config add deu", "config inject use,deu --after 1"})
  void isAskedForNoChangeThatItCannotCheck(String command, @TempDir Path folder)
      throws IOException {
    Path file =
        Files.writeString(folder.resolve("classes.yaml"), "mail: {replicas: 1, survive: rack}");
    List<String> methods = new CopyOnWriteArrayList<>();
    var host = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    host.createContext(
        "/",
        exchange -> {
          try (exchange) {
            methods.add(exchange.getRequestMethod());
            exchange.sendResponseHeaders(200, CLUSTER_OF_0_2.length);
            exchange.getResponseBody().write(CLUSTER_OF_0_2);
          }
        });
    host.start();
    String[] args = (command + " --host 127.0.0.1:" + host.getAddress().getPort()).split(" ", -1);
    args[2] = args[2].replace("FILE", file.toString());
    var said = new StringWriter();

    int status = Main.commandLine(args).setErr(new PrintWriter(said, true)).execute(args);
    host.stop(0);

    assertThat(methods).containsOnly("GET");
    assertThat(status).isEqualTo(1);
    assertThat(said.toString()).contains("runs release 0.2.0", "--host");
  }
}
