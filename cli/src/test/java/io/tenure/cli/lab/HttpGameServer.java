package io.tenure.cli.lab;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.Patience;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/** A game server written from docs/http.md alone: it renews its session, and repeats its calls. */
final class HttpGameServer implements AutoCloseable {
  private static final Set<ErrorCode> PASSING =
      EnumSet.of(ErrorCode.UNKNOWN, ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED);

  /** An object as it was granted. */
  record Held(String path, JsonNode grant) {
    long epoch() {
      return Long.parseLong(grant.get("epoch").stringValue());
    }

    String state() {
      return new String(grant.get("state").binaryValue(), UTF_8);
    }
  }

  private final HostClient host;
  private final String session;
  private final ScheduledExecutorService renewals = Executors.newSingleThreadScheduledExecutor();
  private long requests;

  HttpGameServer(LabHost host, String label) {
    this.host = host.client();
    session = repeat(() -> post("/v1/sessions", Map.of("label", label))).get("session").asString();
    var _ = renewals.scheduleWithFixedDelay(this::renewQuietly, 1, 1, TimeUnit.SECONDS);
  }

  /** Repeats a call for as long as it is refused for a reason that passes. */
  static <T> T repeat(Supplier<T> call) {
    var answer = new AtomicReference<T>();
    new Patience(Duration.ofSeconds(60))
        .await(
            () -> {
              try {
                answer.set(call.get());
                return null;
              } catch (CommandFailure failure) {
                if (!PASSING.contains(failure.code())) {
                  throw failure;
                }
                return failure.getMessage();
              }
            });
    return answer.get();
  }

  Held activate(String className, String id, Map<String, Object> options) {
    long request = ++requests;
    return repeat(() -> activateOnce(className, id, request, options));
  }

  Held activateOnce(String className, String id, long request, Map<String, Object> options) {
    String path = "/v1/objects/" + className + "/" + HostClient.encode(id);
    var body = new HashMap<>(options);
    body.putAll(Map.of("session", session, "request", request));
    return new Held(path, post(path + "/activate", body));
  }

  Held mint(String className) {
    var body = Map.of("session", session, "request", ++requests);
    JsonNode grant = repeat(() -> post("/v1/objects/" + className, body));
    return new Held(
        "/v1/objects/" + className + "/" + HostClient.encode(grant.get("id").asString()), grant);
  }

  /** Any call under /v1/objects, with the session added to its body. */
  JsonNode send(String path, Map<String, Object> keys) {
    var body = new HashMap<>(keys);
    body.put("session", session);
    return repeat(() -> post("/v1/objects/" + path, body));
  }

  JsonNode write(Held held, long version, String state) {
    var body = new HashMap<>(proof(held));
    body.putAll(Map.of("version", version, "state", state.getBytes(UTF_8)));
    return repeat(() -> post(held.path() + "/write", body));
  }

  /** Read, release or delete. */
  JsonNode call(String verb, Held held) {
    return repeat(() -> post(held.path() + "/" + verb, proof(held)));
  }

  @Override
  public void close() {
    renewals.close();
    repeat(() -> host.delete("/v1/sessions/" + session, JsonNode.class));
  }

  private Map<String, Object> proof(Held held) {
    return Map.of("session", session, "epoch", Long.toString(held.epoch()));
  }

  private void renewQuietly() {
    try {
      post("/v1/sessions/" + session + "/renew", Map.of());
    } catch (CommandFailure missed) {
      // The next one may get through; if none does, the test's own calls say so.
    }
  }

  private JsonNode post(String path, Object body) {
    return host.post(path, body, JsonNode.class);
  }
}
