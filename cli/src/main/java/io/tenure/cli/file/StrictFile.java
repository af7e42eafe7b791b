package io.tenure.cli.file;

import static java.util.stream.Collectors.joining;

import io.tenure.cli.CommandFailure;
import io.tenure.host.json.Json;
import io.tenure.placement.Invisible;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.dataformat.yaml.YAMLAnchorReplayingFactory;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * Reads a YAML or JSON file into a record, by the strict rules of {@link Json}. The key of a
 * component {@code hostLease} is {@code host-lease}; a {@link Duration} or {@link Size} needs its
 * unit. Every fault is reported with the file, the line and the cause.
 */
public final class StrictFile {
  private static final int MAX_BYTES = 3 << 20;

  private static final ObjectMapper JSON = build(JsonMapper.builder());

  /** Loaded only for a file that needs it. */
  private static final class Yaml {
    static final ObjectMapper MAPPER = build(YAMLMapper.builder(new YAMLAnchorReplayingFactory()));
  }

  private StrictFile() {}

  public static <T> T read(Path file, Class<T> type) {
    return read(file, text(file), type);
  }

  /** From the file's {@link #text}, which a pipe gives only once. */
  public static <T> T read(Path file, String contents, Class<T> type) {
    byte[] text = contents.getBytes(StandardCharsets.UTF_8);
    try {
      return Json.bind(mapperFor(file), text, type);
    } catch (JacksonException first) {
      JacksonException bad = misspeltKeyOr(first, file, text, type);
      List<String> path = Json.path(bad);
      int line = bad.getLocation() == null ? 1 : Math.max(1, bad.getLocation().getLineNr());
      throw refusal(file, path.isEmpty() ? line : lineOf(file, path), Json.explain(bad));
    }
  }

  /**
   * Refuses the key at this path if it is there with no value. A template's unset variable leaves
   * one, and {@link #read} takes it for a key that was left out on purpose.
   */
  public static void requireValue(Path file, JsonNode contents, String... path) {
    JsonNode value = contents;
    for (String key : path) {
      value = value.path(key);
    }
    if (value.isNull() || (value.isString() && value.asString().isBlank())) {
      String cause =
          "'%s' has no value; give it one, or take it out".formatted(path[path.length - 1]);
      throw fault(file, cause, (Object[]) path);
    }
  }

  /** Replaces a file in one step, with what {@link #read} reads back. */
  public static void write(Path file, Object value) {
    byte[] text = mapperFor(file).writerWithDefaultPrettyPrinter().writeValueAsBytes(value);
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    try {
      Files.createDirectories(file.toAbsolutePath().getParent());
      Files.move(Files.write(draft, text), file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException failed) {
      throw new UncheckedIOException(failed);
    }
  }

  /** A fault found after reading, placed at the keys and list indexes that lead to it. */
  public static CommandFailure fault(Path file, String cause, Object... path) {
    return failure(file, lineOf(file, List.of(path)), cause);
  }

  /** Any text file, without its byte-order mark and with Unix line ends. */
  public static String text(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MAX_BYTES + 1);
      if (bytes.length > MAX_BYTES) {
        throw CommandFailure.badInput(file + " is larger than the limit of 3 MiB");
      }
      boolean utf16 = bytes.length > 1 && (bytes[0] & 0xfe) == 0xfe && (bytes[1] & 0xfe) == 0xfe;
      String text = decode(file, bytes, utf16 ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8);
      return (text.startsWith("\uFEFF") ? text.substring(1) : text).replace("\r\n", "\n");
    } catch (NoSuchFileException missing) {
      throw CommandFailure.badInput(file + ": no such file");
    } catch (IOException unreadable) {
      throw CommandFailure.badInput(file + " cannot be read: " + unreadable);
    }
  }

  /** A byte that was replaced in silence would make a rule or an id into another. */
  private static String decode(Path file, byte[] bytes, Charset charset) {
    var input = ByteBuffer.wrap(bytes);
    try {
      return charset.newDecoder().decode(input).toString();
    } catch (CharacterCodingException malformed) {
      long line = (new String(bytes, 0, input.position(), charset) + "?").lines().count();
      throw failure(file, (int) line, "the file is not UTF-8; save it as that");
    }
  }

  /** A key that seems to be missing is usually misspelt, and that is the fault to report. */
  private static JacksonException misspeltKeyOr(
      JacksonException first, Path file, byte[] text, Class<?> type) {
    var nothingRequired = new JacksonAnnotationIntrospector();
    try {
      mapperFor(file)
          .rebuild()
          .annotationIntrospector(nothingRequired)
          .build()
          .readValue(text, type);
      return first;
    } catch (JacksonException other) {
      return other instanceof UnrecognizedPropertyException ? other : first;
    }
  }

  /** YAML reads a key with no plain space after it as text, and may object only a line later. */
  private static CommandFailure refusal(Path file, int line, String cause) {
    String near = text(file).lines().limit(line).skip(Math.max(0, line - 2)).collect(joining());
    String remark = Invisible.remark(near);
    return failure(file, line, cause.contains(remark) ? cause : cause + remark);
  }

  private static CommandFailure failure(Path file, int line, String cause) {
    return CommandFailure.badInput(file + ":" + line + ": " + cause);
  }

  /** The line of the longest start of the path that the file has, or of a fault of syntax. */
  private static int lineOf(Path file, List<?> path) {
    JsonPointer pointer = JsonPointer.empty();
    for (Object step : path) {
      pointer = pointer.appendProperty(step.toString());
    }
    String wanted = pointer + "/";
    int line = 1;
    int longest = 0;
    try (JsonParser tokens = mapperFor(file).createParser(text(file))) {
      while (tokens.nextToken() != null) {
        String here = tokens.streamReadContext().pathAsPointer() + "/";
        if (here.length() > longest && wanted.startsWith(here)) {
          longest = here.length();
          line = tokens.currentTokenLocation().getLineNr();
        }
      }
    } catch (JacksonException syntax) {
      return syntax.getLocation() == null ? line : Math.max(1, syntax.getLocation().getLineNr());
    }
    return line;
  }

  private static ObjectMapper mapperFor(Path file) {
    return file.toString().endsWith(".json") ? JSON : Yaml.MAPPER;
  }

  private static <M extends ObjectMapper, B extends MapperBuilder<M, B>> M build(B builder) {
    return Json.strict(builder)
        .propertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE)
        .addModule(
            new SimpleModule()
                .addSerializer(Duration.class, asText(time -> time.toNanos() + "ns"))
                .addSerializer(Size.class, asText(Size::toString))
                .addDeserializer(Duration.class, scalar(Durations::parse))
                .addDeserializer(Size.class, scalar(Size::parse)))
        .build();
  }

  private static <T> ValueSerializer<T> asText(Function<T, String> format) {
    return new ValueSerializer<>() {
      @Override
      public void serialize(T value, JsonGenerator generator, SerializationContext context) {
        generator.writeString(format.apply(value));
      }
    };
  }

  private static <T> ValueDeserializer<T> scalar(Function<String, T> parse) {
    return new ValueDeserializer<>() {
      @Override
      public T deserialize(JsonParser parser, DeserializationContext context) {
        return parse.apply(parser.getString());
      }
    };
  }
}
