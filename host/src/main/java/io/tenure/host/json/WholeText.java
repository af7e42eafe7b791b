package io.tenure.host.json;

import io.tenure.protocol.Ids;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.deser.jdk.StringDeserializer;

/** JSON can escape half of a surrogate pair, which protobuf would turn into a question mark. */
final class WholeText extends StringDeserializer {
  @Override
  public String deserialize(JsonParser parser, DeserializationContext context) {
    String text = super.deserialize(parser, context);
    if (text != null && !Ids.isUnicode(text)) {
      throw new IllegalArgumentException(
          "this must be whole Unicode text, and has half of a surrogate pair");
    }
    return text;
  }
}
