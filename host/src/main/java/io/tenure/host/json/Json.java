package io.tenure.host.json;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.exc.InvalidNullException;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/**
 * Input is read strictly: unknown and repeated keys are refused, and a record's component is
 * required unless it is {@code @Nullable} or a {@code boolean}. A record's constructor may refuse a
 * value by throwing {@link IllegalArgumentException}. Output leaves nulls out.
 */
public final class Json {
  /** A body of tiny values would take a hundred times its size, and hold up the core meanwhile. */
  private static final StreamReadConstraints LIMITS =
      StreamReadConstraints.builder().maxTokenCount(50_000).build();

  public static final JsonMapper STRICT = strict(JsonMapper.builder()).build();

  /** For requests' bodies. */
  public static final JsonMapper BOUNDED =
      strict(JsonMapper.builder(JsonFactory.builder().streamReadConstraints(LIMITS).build()))
          .build();

  /** For a host's answers, to which a later release may add keys. */
  public static final JsonMapper TOLERANT =
      JsonMapper.builder()
          .addModule(new SimpleModule().addSerializer(byte[].class, new Base64Text()))
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .changeDefaultPropertyInclusion(
              inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
          .build();

  private static final ObjectWriter PRINTABLE = TOLERANT.writer().with(new ControlEscapes());

  private Json() {}

  public static <M extends ObjectMapper, B extends MapperBuilder<M, B>> B strict(B builder) {
    return builder
        .annotationIntrospector(new RequiredComponents())
        .addModule(
            new SimpleModule()
                .addDeserializer(String.class, new WholeText())
                .addDeserializer(boolean.class, new Flag(boolean.class))
                .addDeserializer(Boolean.class, new Flag(Boolean.class)))
        .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
        .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
        .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
        .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
        .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .withCoercionConfig(
            byte[].class,
            bytes -> bytes.setCoercion(CoercionInputShape.Array, CoercionAction.Fail));
  }

  public static <T> T bind(ObjectMapper mapper, byte[] input, Class<T> type) {
    T value = mapper.readValue(input, type);
    if (value == null) {
      throw MismatchedInputException.from(null, type, "null");
    }
    return value;
  }

  /** Another host's answer. */
  public static <T> T ofPeer(byte[] answer, Class<T> type) {
    try {
      return bind(TOLERANT, answer, type);
    } catch (JacksonException foreign) {
      throw new Refusal(ErrorCode.UNKNOWN, "its answer is unreadable: " + explain(foreign));
    }
  }

  /** One line for a terminal or a log, with every control character escaped. */
  public static String printable(Object value) {
    return PRINTABLE.writeValueAsString(value);
  }

  public static byte[] write(Object value) {
    return TOLERANT.writeValueAsBytes(value);
  }

  /** What is wrong and under which key, in words that name no Java type. */
  public static String explain(JacksonException failure) {
    String where = String.join(".", path(failure));
    return (where.isEmpty() ? "" : where + ": ") + cause(failure);
  }

  /** The keys and list indexes that lead to the fault. */
  public static List<String> path(JacksonException failure) {
    return failure.getPath().stream()
        .map(at -> at.getPropertyName() != null ? at.getPropertyName() : "" + at.getIndex())
        .toList();
  }

  private static String cause(JacksonException failure) {
    if (failure.getCause() instanceof IllegalArgumentException
        || failure.getCause() instanceof Refusal) {
      return String.valueOf(failure.getCause().getMessage());
    }
    return switch (failure) {
      case UnrecognizedPropertyException unknown ->
          "unknown key; the keys here are "
              + unknown.getKnownPropertyIds().stream()
                  .map(String::valueOf)
                  .sorted()
                  .collect(joining(", "));
      case StreamConstraintsException _ ->
          failure.getOriginalMessage().replaceFirst(", from `.*`", "");
      case InvalidNullException _ -> "a value is required";
      case MismatchedInputException mismatch when mismatch.getTargetType() != null ->
          "expected " + describe(mismatch.getTargetType());
      default -> firstWords(failure.getOriginalMessage());
    };
  }

  private static String describe(Class<?> type) {
    if (type.isEnum()) {
      return Arrays.stream(type.getEnumConstants())
          .map(constant -> constant.toString().toLowerCase(Locale.ROOT))
          .collect(joining(", ", "one of ", ""));
    }
    if (Collection.class.isAssignableFrom(type)) {
      return "a list";
    }
    if (type.isRecord() || Map.class.isAssignableFrom(type)) {
      return "one set of keys and values";
    }
    return switch (type.getSimpleName()) {
      case "int", "Integer", "long", "Long", "BigInteger" -> "a whole number";
      case "double", "Double" -> "a number";
      case "boolean", "Boolean" -> "true or false";
      case "byte[]" -> "base64 text";
      default -> "text";
    };
  }

  /** The parsers quote the input and their own settings after the sentence that matters. */
  private static String firstWords(@Nullable String message) {
    return String.valueOf(message)
        .lines()
        .filter(line -> !line.isBlank() && !line.startsWith(" "))
        .map(
            line ->
                line.replaceFirst(
                    "( ?\\((for|start marker|enable|consider|not recognized)|: enable) .*", ""))
        .collect(joining(": "));
  }
}
