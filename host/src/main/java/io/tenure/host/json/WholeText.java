package io.tenure.host.json;

import io.tenure.protocol.Ids;
import tools.jackson.core.JsonParser;
import tools.jackson.core.json.ReaderBasedJsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.deser.jdk.StringDeserializer;

/**
 * JSON can escape half of a surrogate pair, which protobuf would turn into a question mark. The
 * reader that decodes UTF-16 turns a bare one into U+FFFD.
 */
final class WholeText extends StringDeserializer {
  @Override
  public String deserialize(JsonParser parser, DeserializationContext context) {
    String text = super.deserialize(parser, context);
    if (text != null && !Ids.isUnicode(text)) {
      throw new IllegalArgumentException(
          "this must be whole Unicode text, and has half of a surrogate pair");
    }
    if (text != null && parser instanceof ReaderBasedJsonParser && text.contains("\uFFFD")) {
      throw new IllegalArgumentException(
          "this has U+FFFD or half of a surrogate pair, which read alike in UTF-16; use UTF-8");
    }
    return text;
  }
}
