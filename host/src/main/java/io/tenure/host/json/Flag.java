package io.tenure.host.json;

import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.deser.std.StdScalarDeserializer;

/**
 * Jackson takes any number for a boolean. Only 0 and 1 can mean one, as some languages write it.
 */
final class Flag extends StdScalarDeserializer<Boolean> {
  Flag(Class<Boolean> type) {
    super(type);
  }

  @Override
  public @Nullable Boolean deserialize(JsonParser parser, DeserializationContext context) {
    if (parser.hasToken(JsonToken.VALUE_NUMBER_INT) && !parser.getString().matches("[01]")) {
      throw new IllegalArgumentException("expected true or false");
    }
    Boolean value = _parseBoolean(parser, context, handledType());
    return value == null ? getNullValue(context) : value;
  }

  @Override
  public @Nullable Boolean getNullValue(DeserializationContext context) {
    return handledType().isPrimitive() ? false : null;
  }
}
