package io.tenure.host.http;

import com.github.victools.jsonschema.generator.SchemaBuilder;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.host.json.Json;
import io.tenure.host.json.Schemas;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Serves the OpenAPI description, made from the routes themselves and their records. */
public final class OpenApi {
  private static final String ABOUT =
      "A client has duties that no schema shows: leases, notices, repeats and unknown outcomes."
          + " Read docs/http.md before you use a generated one.";

  private final Router router;
  private @Nullable CompletableFuture<Content> document;

  private OpenApi(Router router) {
    this.router = router;
  }

  public static void serve(Router router, Executor core) {
    var api = new OpenApi(router);
    router.get("/v1/openapi.json", Role.ANYONE, _ -> api.answer(core));
  }

  /** It is made once, and off the core's thread, since that takes a few tenths of a second. */
  private Async<Content> answer(Executor core) {
    if (document == null) {
      document =
          CompletableFuture.supplyAsync(() -> new Content("application/json", Json.write(build())));
    }
    var answer = new Async<Content>();
    var _ = document.thenAcceptAsync(answer::complete, core);
    return answer;
  }

  private ObjectNode build() {
    SchemaBuilder schemas = Schemas.builder();
    ObjectNode root = Json.STRICT.createObjectNode().put("openapi", "3.1.0");
    root.putObject("info")
        .put("title", "Tenure")
        .put("version", Release.CURRENT.toString())
        .put("description", ABOUT);
    for (Operation<?> operation : router.operations()) {
      if (operation.description != null) {
        root.withObjectProperty("paths")
            .withObjectProperty(operation.path)
            .set(
                operation.method.toLowerCase(Locale.ROOT),
                entry(operation, operation.description, schemas));
      }
    }
    root.putObject("components").set("schemas", schemas.collectDefinitions("components/schemas"));
    return root;
  }

  private static ObjectNode entry(
      Operation<?> operation, Operation.Description description, SchemaBuilder schemas) {
    ObjectNode entry =
        Json.STRICT
            .createObjectNode()
            .put("operationId", description.id())
            .put("summary", description.summary());
    entry.putArray("tags").add(operation.role.name().toLowerCase(Locale.ROOT));
    ArrayNode parameters = entry.putArray("parameters");
    for (String segment : Router.segments(operation.path)) {
      if (segment.startsWith("{")) {
        parameter(parameters, segment.substring(1, segment.length() - 1), "path");
      }
    }
    description.query().forEach(name -> parameter(parameters, name, "query"));
    if (operation.body != null) {
      content(entry.putObject("requestBody").put("required", true), operation.body, schemas);
    }
    ObjectNode responses = entry.putObject("responses");
    content(responses.putObject("200").put("description", "Done"), description.answer(), schemas);
    ObjectNode failure = responses.putObject("default").put("description", "Refused, or unknown");
    content(failure, Problem.class, schemas);
    return entry;
  }

  private static void parameter(ArrayNode parameters, String name, String place) {
    parameters
        .addObject()
        .put("name", name)
        .put("in", place)
        .put("required", place.equals("path"))
        .putObject("schema")
        .put("type", "string");
  }

  private static void content(ObjectNode holder, Class<?> type, SchemaBuilder schemas) {
    holder
        .putObject("content")
        .putObject("application/json")
        .set("schema", schemas.createSchemaReference(type));
  }
}
