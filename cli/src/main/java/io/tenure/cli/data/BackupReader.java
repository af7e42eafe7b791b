package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Refusal;
import io.tenure.host.api.CatalogRoutes.Saved;
import io.tenure.host.json.Json;
import io.tenure.protocol.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.ObjLongConsumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** Streams the objects of a JSON Lines file, and names the line of the first that is bad. */
final class BackupReader {
  private static final StreamReadConstraints LIMITS =
      StreamReadConstraints.builder().maxStringLength(Limits.STATE_BYTES / 3 * 4 + 4).build();

  private static final JsonMapper MAPPER =
      Json.strict(JsonMapper.builder(JsonFactory.builder().streamReadConstraints(LIMITS).build()))
          .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private BackupReader() {}

  /** Gives each object with its line number. */
  static void read(Path file, ObjLongConsumer<Saved> each) {
    long line = 1;
    try (JsonParser parser = MAPPER.createParser(Files.newInputStream(file))) {
      while (parser.nextToken() != null) {
        line = parser.currentTokenLocation().getLineNr();
        Saved object = MAPPER.readValue(parser, Saved.class);
        if (object == null) {
          throw fault(file, line, "expected an object with id and state");
        }
        Refusals.checkId(object.id());
        Refusals.checkState(object.bytes().length);
        each.accept(object, line);
      }
    } catch (JacksonException bad) {
      int at = bad.getLocation() == null ? 0 : bad.getLocation().getLineNr();
      throw fault(file, Math.max(line, at), Json.explain(bad));
    } catch (Refusal bad) {
      throw fault(file, line, bad.reason());
    } catch (IOException unreadable) {
      throw CommandFailure.badInput("cannot read " + file + ": " + unreadable);
    }
  }

  private static CommandFailure fault(Path file, long line, String cause) {
    return CommandFailure.badInput(file + ":" + line + ": " + cause);
  }
}
