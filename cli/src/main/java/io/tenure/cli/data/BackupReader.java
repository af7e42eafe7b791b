package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Refusal;
import io.tenure.host.api.CatalogRoutes.Saved;
import io.tenure.host.json.Json;
import io.tenure.protocol.Limits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** Streams the objects of a JSON Lines file, and names the line of the first that is bad. */
final class BackupReader {
  private static final StreamReadConstraints LIMITS =
      StreamReadConstraints.builder()
          .maxStringLength((Limits.STATE_BYTES + Limits.ENVELOPE_BYTES) / 3 * 4 + 4)
          .build();

  private static final JsonMapper MAPPER =
      Json.strict(JsonMapper.builder(JsonFactory.builder().streamReadConstraints(LIMITS).build()))
          .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private static final int CHUNK_BYTES = 1 << 20;
  private static final int CHUNKS_AHEAD = Math.min(16, Runtime.getRuntime().availableProcessors());

  /** A file with no line break for longer than any object takes is read on one thread. */
  private static final int LONGEST_LINE_BYTES = 2 * Limits.STATE_BYTES;

  private record Numbered(Saved object, long line) {}

  /** The line at which parsing stopped, and why, unless the input was at its end. */
  private record End(long line, @Nullable String fault) {}

  /** Its lines count from its own first. */
  private record Chunk(List<Numbered> objects, End end) {}

  private final Path file;
  private final ObjLongConsumer<Saved> each;
  private final Queue<CompletableFuture<Chunk>> chunks = new ArrayDeque<>();
  private long linesBefore;

  private BackupReader(Path file, ObjLongConsumer<Saved> each) {
    this.file = file;
    this.each = each;
  }

  /** Gives each object with its line number, in order. Parsing is shared among the processors. */
  static void read(Path file, ObjLongConsumer<Saved> each) {
    try (InputStream in = Files.newInputStream(file)) {
      var reader = new BackupReader(file, each);
      byte[] rest = reader.readInChunks(in);
      reader.chunks.forEach(reader::deliver);
      var tail = new SequenceInputStream(new ByteArrayInputStream(rest), in);
      reader.count(parse(tail, (object, line) -> each.accept(object, reader.linesBefore + line)));
    } catch (IOException unreadable) {
      throw CommandFailure.badInput("cannot read " + file + ": " + unreadable);
    }
  }

  /**
   * Goes on while it finds places to cut at, and returns the bytes that it has read past the last.
   */
  private byte[] readInChunks(InputStream in) throws IOException {
    byte[] rest = new byte[0];
    while (rest.length < LONGEST_LINE_BYTES) {
      byte[] bytes = Arrays.copyOf(rest, rest.length + CHUNK_BYTES);
      int length = rest.length + in.readNBytes(bytes, rest.length, CHUNK_BYTES);
      // UTF-16, as some Windows tools write, has a zero among its first four bytes.
      if (length < bytes.length || bytes[0] * bytes[1] * bytes[2] * bytes[3] == 0) {
        return Arrays.copyOf(bytes, length);
      }
      int cut = lastCut(bytes);
      rest = Arrays.copyOfRange(bytes, cut, length);
      chunks.add(CompletableFuture.supplyAsync(() -> parseChunk(bytes, cut)));
      if (chunks.size() > CHUNKS_AHEAD) {
        deliver(chunks.remove());
      }
    }
    return rest;
  }

  /** Where the last line begins that opens an object; 0 if none does. Objects are not nested. */
  private static int lastCut(byte[] bytes) {
    int at = bytes.length - 1;
    while (at > 0 && !(bytes[at] == '{' && bytes[at - 1] == '\n')) {
      at--;
    }
    return at;
  }

  private static Chunk parseChunk(byte[] bytes, int length) {
    var objects = new ArrayList<Numbered>();
    var in = new ByteArrayInputStream(bytes, 0, length);
    return new Chunk(objects, parse(in, (object, line) -> objects.add(new Numbered(object, line))));
  }

  private void deliver(CompletableFuture<Chunk> parsing) {
    Chunk chunk = parsing.join();
    chunk.objects().forEach(next -> each.accept(next.object(), linesBefore + next.line()));
    count(chunk.end());
  }

  private void count(End end) {
    if (end.fault() != null) {
      throw CommandFailure.badInput(file + ":" + (linesBefore + end.line()) + ": " + end.fault());
    }
    linesBefore += end.line() - 1;
  }

  private static End parse(InputStream in, ObjLongConsumer<Saved> each) {
    long line = 1;
    try (JsonParser parser = MAPPER.createParser(in)) {
      while (parser.nextToken() != null) {
        line = parser.currentTokenLocation().getLineNr();
        if (parser.isExpectedStartArrayToken()) {
          return new End(line, "expected one object a line, not a list; `jq -c '.[]'` converts it");
        }
        Saved object = MAPPER.readValue(parser, Saved.class);
        if (object == null) {
          return new End(line, "expected an object with id and state");
        }
        Refusals.checkId(object.id());
        var _ = object.body();
        each.accept(object, line);
      }
      return new End(parser.currentLocation().getLineNr(), null);
    } catch (JacksonException bad) {
      int at = bad.getLocation() == null ? 0 : bad.getLocation().getLineNr();
      return new End(Math.max(line, at), Json.explain(bad));
    } catch (Refusal bad) {
      return new End(line, bad.reason());
    }
  }
}
