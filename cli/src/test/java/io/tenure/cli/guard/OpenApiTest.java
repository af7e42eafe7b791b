package io.tenure.cli.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.tenure.cli.HostClient;
import io.tenure.host.json.Json;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Calls running hosts by their own description alone, and holds each body and answer to it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OpenApiTest {
  private static final Pattern IN_THE_MANUAL = Pattern.compile("`(GET|POST|DELETE) (/v1/[^`? ]*)");
  private static final String JSON = "/content/application~1json/schema";

  private record Operation(String method, String path, JsonNode entry) {}

  private final Map<String, Operation> operations = new HashMap<>();
  private LocalGroup group;
  private JsonNode document;

  @BeforeAll
  void up(@TempDir Path folder) throws IOException {
    group = new LocalGroup(folder, null, null);
    document = group.client(0).get("/v1/openapi.json", JsonNode.class);
    for (var path : document.get("paths").properties()) {
      for (var method : path.getValue().properties()) {
        JsonNode entry = method.getValue();
        var operation = new Operation(method.getKey(), path.getKey(), entry);
        assertThat(operations.put(entry.get("operationId").asString(), operation)).isNull();
      }
    }
  }

  @AfterAll
  void down() throws IOException {
    group.close();
    assertThat(group.bugs).isEmpty();
  }

  @Test
  void everyCallOfTheManualIsDescribed() throws IOException {
    Set<String> named = new TreeSet<>();
    try (var pages = Files.newDirectoryStream(Path.of("../docs"), "*.md")) {
      for (Path page : pages) {
        IN_THE_MANUAL
            .matcher(Files.readString(page))
            .results()
            .forEach(call -> named.add(shape(call.group(1), call.group(2))));
      }
    }
    named.removeAll(List.of("get /v1/counters", "get /v1/openapi.json"));
    assertThat(operations.values().stream().map(each -> shape(each.method(), each.path())))
        .containsAll(named);
  }

  @Test
  void aGameServersCallsFitIt() {
    String session = call("openSession", Map.of("label", "x")).get("session").asString();
    var claim = Map.of("session", session, "request", 1, "create", true, "ifOwned", "take");
    String epoch = call("activate", claim, "inventory", "ada").get("epoch").asString();
    var proof = Map.of("session", session, "epoch", epoch);
    var save = Map.of("session", session, "epoch", epoch, "version", 1, "state", "AQID");
    call("write", save, "inventory", "ada");
    assertThat(call("read", proof, "inventory", "ada").get("state").asString()).isEqualTo("AQID");
    call("showObject", null, "inventory", "ada");
    call("listSessions", null);
    call("release", proof, "inventory", "ada");
    String tag = call("look", null, "inventory", "ada").get("tag").asString();
    var change =
        Map.of("tag", tag, "key", "k", "state", "BA==", "caller", "c", "writer", "w", "dueAt", 5);
    assertThat(call("update", change, "inventory", "ada").get("version").asLong()).isEqualTo(2);
    JsonNode due = call("due", Map.of("session", session, "waitMs", 9_000), "inventory").get("due");
    assertThat(due).hasToString("[{\"id\":\"ada\",\"dueAt\":5}]");
    assertThat(call("look", null, "inventory", "ada").get("dueAt").asLong()).isEqualTo(5);
    JsonNode minted =
        call("mint", Map.of("session", session, "request", 2, "dueAt", 7), "inventory");
    assertThat(minted.get("dueAt").asLong()).isEqualTo(7);
    String id = minted.get("id").asString();
    var clear =
        Map.of(
            "session",
            session,
            "epoch",
            minted.get("epoch"),
            "version",
            1,
            "state",
            "",
            "dueAt",
            0);
    call("write", clear, "inventory", id);
    assertThat(call("look", null, "inventory", id).has("dueAt")).isFalse();
    call("renewSession", null, session);
    call("closeSession", null, session);
  }

  @Test
  void aClientThatWasGeneratedFromTheLastReleasesIsStillServed() {
    String session = call("openSession", Map.of("label", "x")).get("session").asString();
    var claim = Map.of("session", session, "request", "1", "create", true, "ifOwned", "TAKE");
    String path = "/v1/objects/inventory/bob/";
    JsonNode grant = group.client(0).post(path + "activate", claim, JsonNode.class);
    var save = Map.of("session", session, "epoch", grant.get("epoch"), "version", "1", "state", "");
    assertThat(group.client(0).post(path + "write", save, JsonNode.class).get("version").asLong())
        .isOne();
  }

  @Test
  @ExpectedToFail(
      value = "dot-ids-leave-the-path: without its dot, the path is refused",
      withExceptions = AssertionError.class)
  void aClientThatNormalizesPathsReachesAnIdThatIsADot() {
    String session = call("openSession", Map.of("label", "x")).get("session").asString();
    call("activate", Map.of("session", session, "request", 1, "create", true), "inventory", "%2E");
    String path = URI.create("/v1/objects/inventory/./look").normalize().toString();

    assertThatCode(() -> group.client(0).get(path, JsonNode.class)).doesNotThrowAnyException();
  }

  @Test
  void suchALookGetsNoOtherObjectsAnswer() {
    String path = URI.create("/v1/objects/inventory/./look").normalize().toString();
    assertThatThrownBy(() -> group.client(0).get(path, JsonNode.class))
        .hasMessageContainingAll("percent-encode", "?state=false");

    String session = call("openSession", Map.of("label", "x")).get("session").asString();
    call("activate", Map.of("session", session, "request", 1, "create", true), "inventory", "look");

    assertThatThrownBy(() -> group.client(0).get(path, JsonNode.class))
        .hasMessageContaining("percent-encode");
    String inItsGroup = path + "?group=" + group.client(0).group();
    assertThatThrownBy(() -> group.client(0).get(inItsGroup, JsonNode.class))
        .hasMessageContaining("percent-encode");
    assertThat(group.client(0).get(path + "?state=false", JsonNode.class).get("id").asString())
        .isEqualTo("look");
  }

  @Test
  void anOperatorsViewsFitIt() {
    List.of("status", "health", "config", "configHistory", "configStatus", "listClasses", "cluster")
        .forEach(id -> call(id, null));
    List.of("repair", "load", "httpAddress", "httpAddresses").forEach(id -> call(id, null));
    call("safeToStop", null, "h1");
  }

  @Test
  void aCallWithNoSessionIsServedOnlyInTheGroupThatItNames() {
    HostClient host = group.client(0);
    String path = "/v1/objects/inventory/nobody/";
    var post = Map.of("key", "order", "issuedAt", System.currentTimeMillis(), "body", "");
    var update = Map.of("tag", "old", "key", "k", "state", "");

    assertThat(List.of("look", "postLetter", "update"))
        .allMatch(id -> operations.get(id).entry().findValuesAsString("name").contains("group"));
    assertThatThrownBy(() -> host.get(path + "look?group=" + host.group(), JsonNode.class))
        .hasMessageContaining("no such object");
    assertThat(
            List.<ThrowingCallable>of(
                () -> host.get(path + "look?group=other", JsonNode.class),
                () -> host.post(path + "letters?group=other", post, JsonNode.class),
                () -> host.post(path + "update?group=other", update, JsonNode.class),
                () -> host.get("/v1/config?group=other", JsonNode.class)))
        .allSatisfy(call -> assertThatThrownBy(call).hasMessageContaining("for group other"));
  }

  @Test
  void aBodyThatLacksARequiredKeyDoesNotFit() {
    assertThatThrownBy(() -> call("read", Map.of("session", "1"), "inventory", "ada"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("epoch");
  }

  /** The manual writes a path's variables in capitals. */
  private static String shape(String method, String path) {
    return method.toLowerCase(Locale.ROOT) + " " + path.replaceAll("\\{\\w+}|[A-Z]+", "*");
  }

  private JsonNode call(String id, Object body, String... variables) {
    Operation operation = operations.get(id);
    String path = operation.path().replaceAll("\\{\\w+}", "%s").formatted((Object[]) variables);
    if (body != null) {
      assertFits(Json.STRICT.valueToTree(body), operation.entry().at("/requestBody" + JSON));
    }
    HostClient host = group.client(0);
    JsonNode answer =
        switch (operation.method()) {
          case "get" -> host.get(path, JsonNode.class);
          case "delete" -> host.delete(path, JsonNode.class);
          default -> host.post(path, body == null ? Map.of() : body, JsonNode.class);
        };
    assertFits(answer, operation.entry().at("/responses/200" + JSON));
    return answer;
  }

  /** More strictly than a client may: today's answers have no key that is not described. */
  private void assertFits(JsonNode value, JsonNode schema) {
    JsonNode components = document.get("components").deepCopy();
    components.get("schemas").values().stream()
        .filter(each -> each.has("properties"))
        .forEach(each -> ((ObjectNode) each).put("additionalProperties", false));
    ObjectNode whole = ((ObjectNode) schema.deepCopy()).set("components", components);
    var registry = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
    assertThat(registry.getSchema(whole).validate(value)).as("%s", value).isEmpty();
  }
}
