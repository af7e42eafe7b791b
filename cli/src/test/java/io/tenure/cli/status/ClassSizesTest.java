package io.tenure.cli.status;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.tenure.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class ClassSizesTest {
  /** Serves as the status and as the load. */
  private static final String ANSWER =
      """
      {"host": "use/h1", "release": "0.5.0", "version": 2, "settled": true, "clusters": [],
       "lagging": [], "unfinished": [], "stranded": [], "unprotected": [], "protectedClasses": [],
       "safeToSwitchOff": [], "classes": [
         {"className": "bags", "cluster": "use", "objects": 28, "bytes": 4000, "uncounted": 0.25},
         {"className": "mail", "cluster": "use", "objects": 25, "bytes": 407432}]}
      """;

  @Test
  void aClassThatIsPartlyCountedShowsOnlyWhatWasCounted() throws IOException {
    var host = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    host.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(ANSWER.getBytes(UTF_8));
          }
        });
    host.start();
    String[] args = {"status", "--host", "127.0.0.1:" + host.getAddress().getPort()};
    var said = new StringWriter();
    Main.commandLine(args).setOut(new PrintWriter(said)).execute(args);
    host.stop(0);

    assertThat(said.toString())
        .containsPattern("bags +at least 21 +at least 3000 +use \\(75% so far\\)")
        .containsPattern("mail +25 +407432 +use\\n");
  }
}
