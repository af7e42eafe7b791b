package io.tenure.host.api;

import io.tenure.core.Node;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.host.http.Content;
import io.tenure.host.http.Role;
import io.tenure.host.http.RouteSet;
import io.tenure.host.http.Router;
import io.tenure.protocol.wire.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The console's files. They hold no data: the page asks the API, with its viewer's role. */
public final class ConsoleRoutes implements RouteSet {
  private static final Pattern FILE = Pattern.compile("[a-z]+\\.([a-z]+)");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml");

  @Override
  public void addTo(Router router, Node node) {
    router.get("/", Role.ANYONE, _ -> Async.of(read("index.html")));
    router.get("/console/{file}", Role.ANYONE, call -> Async.of(read(call.path("file"))));
  }

  private static Content read(String file) {
    Matcher name = FILE.matcher(file);
    String type = name.matches() ? TYPES.get(name.group(1)) : null;
    if (type == null) {
      throw noSuchFile();
    }
    try (InputStream bytes = ConsoleRoutes.class.getResourceAsStream("/console/" + file)) {
      if (bytes == null) {
        throw noSuchFile();
      }
      return new Content(type, bytes.readAllBytes());
    } catch (IOException unreadable) {
      throw new Refusal(ErrorCode.UNAVAILABLE, "this host cannot read its jar: " + unreadable);
    }
  }

  private static Refusal noSuchFile() {
    return new Refusal(ErrorCode.NOT_FOUND, "the console has no such file");
  }
}
