package io.tenure.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.tenure.cli.HostClient;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.host.api.config.ClassEntry;
import io.tenure.host.api.config.ClassRoutes;
import io.tenure.host.json.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The classes of a backup that release 0.3.0 made, in a group that has none. */
class SavedClassesTest {
  @ParameterizedTest
  @CsvSource({
    "at least 2 where freedisk > 1GiB, at least 3 where freedisk > 1GiB",
    "at most 1 where freedisk < 10GiB, at most 0 where freedisk < 10GiB",
    "exactly 2 where freedisk > 1GiB, prefer exactly 2 where freedisk > 1GiB"
  })
  void aRuleThatIsNoLongerAcceptedIsReplaced(String saved, String applied) throws IOException {
    var sent = new CopyOnWriteArrayList<ClassSpec>();
    var host = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    host.createContext(
        "/v1/classes",
        exchange -> {
          try (exchange) {
            byte[] body = exchange.getRequestBody().readAllBytes();
            if (body.length > 0) {
              var apply = Json.bind(Json.TOLERANT, body, ClassRoutes.Apply.class);
              sent.addAll(ClassEntry.specs(apply.classes()));
            }
            byte[] none = Json.write(new ClassRoutes.Listing(1, Map.of(), null));
            exchange.sendResponseHeaders(200, none.length);
            exchange.getResponseBody().write(none);
          }
        });
    host.start();
    var said = new ArrayList<String>();
    var entry =
        new ClassEntry(3, ClassEntry.Survive.RACK, List.of("rack != r9", saved), null, null);

    try {
      new SavedClasses(
              new HostClient("http://127.0.0.1:" + host.getAddress().getPort()),
              Map.of("c", entry),
              Selection.of(null, null, Set.of("c")),
              Set.of(),
              said::add)
          .apply(false);
    } finally {
      host.stop(0);
    }

    assertThat(sent.getFirst().rules()).containsExactly("rack != r9", applied);
    sent.getFirst().check();
    assertThat(said.getFirst()).contains(saved, applied);
  }
}
