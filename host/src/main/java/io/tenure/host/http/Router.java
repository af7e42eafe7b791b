package io.tenure.host.http;

import io.tenure.core.port.Side;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.host.json.Json;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Finds the handler for a method and a path such as {@code /v1/objects/{class}/{id}}. Handlers run
 * on control's thread, unless they were added {@link #on} another. A value is answered as JSON
 * ({@code Done} as an empty object, {@link Content} as it is), and a refusal, thrown or returned,
 * as a {@link Problem}.
 */
public final class Router {
  private static final byte[] NO_FIELDS = {'{', '}'};

  /** What a caller asks for before it can know the group's id. */
  private static final Set<String> INTRODUCTIONS =
      Set.of("/", "/console/{file}", "/v1/openapi.json", "/v1/status");

  /** Reads a body on the connection's thread, and returns what is left for the core's. */
  interface Reader {
    Supplier<Async<?>> read(Call call, byte[] body);
  }

  record Route(
      String method, List<String> pattern, Role role, Side side, boolean byObject, Reader reader) {
    /**
     * Whether a caller without TLS must name its group. Of a game server's calls only those with no
     * session must, which their handlers know.
     */
    boolean needsGroup() {
      return switch (role) {
        case PUBLIC, METRICS, GAME_SERVER -> false;
        case ANYONE -> !INTRODUCTIONS.contains(String.join("/", pattern));
        case READER, OPERATOR, OPERATOR_STEP -> true;
      };
    }
  }

  record Match(Route route, Map<String, String> parts) {}

  private final List<Route> routes;
  private final List<Operation<?>> operations;
  private final Side side;
  private final boolean byObject;

  public Router() {
    this(new ArrayList<>(), new ArrayList<>(), Side.CONTROL, false);
  }

  private Router(List<Route> routes, List<Operation<?>> operations, Side side, boolean byObject) {
    this.routes = routes;
    this.operations = operations;
    this.side = side;
    this.byObject = byObject;
  }

  /** The same router, for adding handlers that run on that thread. */
  public Router on(Side thread) {
    return new Router(routes, operations, thread, false);
  }

  /**
   * The same, for handlers that run on the shard loop of the path's {@code id}, or on the first if
   * it has none. So they run side by side, and may share nothing that changes.
   */
  public Router onLoopOfObject() {
    return new Router(routes, operations, Side.SHARDS, true);
  }

  /** Serves HEAD too, which load balancers probe with. The codec leaves the body out. */
  public <A> Operation<A> get(String path, Role role, Function<Call, Async<A>> handler) {
    Operation<A> get = bodiless("GET", path, role, handler);
    bodiless("HEAD", path, role, handler);
    return get;
  }

  public <A> Operation<A> delete(String path, Role role, Function<Call, Async<A>> handler) {
    return bodiless("DELETE", path, role, handler);
  }

  /** A POST that needs no body. */
  public <A> Operation<A> post(String path, Role role, Function<Call, Async<A>> handler) {
    return bodiless("POST", path, role, handler);
  }

  /** A POST whose body is a record, read by the strict rules of {@link Json}. */
  public <B, A> Operation<A> post(
      String path, Role role, Class<B> bodyType, BiFunction<Call, B, Async<A>> handler) {
    return add(
        new Operation<>("POST", path, role, bodyType),
        (call, bytes) -> {
          B body = parse(bytes, bodyType);
          return () -> handler.apply(call, body);
        });
  }

  /** Has a route that was added already pass a check first, which may throw a refusal. */
  public void precede(String path, Runnable check) {
    routes.replaceAll(
        route ->
            route.pattern().equals(segments(path))
                ? new Route(
                    route.method(),
                    route.pattern(),
                    route.role(),
                    route.side(),
                    route.byObject(),
                    (call, body) -> {
                      check.run();
                      return route.reader().read(call, body);
                    })
                : route);
  }

  List<Operation<?>> operations() {
    return operations;
  }

  List<Match> matching(List<String> segments) {
    var matches = new ArrayList<Match>(1);
    for (Route route : routes) {
      Map<String, String> parts = bind(route.pattern(), segments);
      if (parts != null) {
        matches.add(new Match(route, parts));
      }
    }
    return matches;
  }

  static List<String> segments(String path) {
    return List.of(path.split("/", -1));
  }

  private <A> Operation<A> bodiless(
      String method, String path, Role role, Function<Call, Async<A>> handler) {
    return add(new Operation<>(method, path, role, null), (call, _) -> () -> handler.apply(call));
  }

  private <A> Operation<A> add(Operation<A> operation, Reader reader) {
    String method = operation.method;
    List<String> pattern = segments(operation.path);
    if (routes.stream().anyMatch(r -> r.method().equals(method) && r.pattern().equals(pattern))) {
      throw new IllegalStateException("two handlers for " + method + " " + operation.path);
    }
    routes.add(new Route(method, pattern, operation.role, side, byObject, reader));
    operations.add(operation);
    return operation;
  }

  private static @Nullable Map<String, String> bind(List<String> pattern, List<String> segments) {
    if (pattern.size() != segments.size()) {
      return null;
    }
    var parts = new HashMap<String, String>();
    for (int i = 0; i < pattern.size(); i++) {
      String expected = pattern.get(i);
      if (expected.startsWith("{")) {
        parts.put(expected.substring(1, expected.length() - 1), segments.get(i));
      } else if (!expected.equals(segments.get(i))) {
        return null;
      }
    }
    return parts;
  }

  private static <B> B parse(byte[] body, Class<B> type) {
    try {
      return Json.bind(Json.BOUNDED, body.length == 0 ? NO_FIELDS : body, type);
    } catch (JacksonException bad) {
      throw new Refusal(ErrorCode.INVALID, "in the body: " + Json.explain(bad));
    }
  }
}
