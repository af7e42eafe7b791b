package io.tenure.host.json;

import java.util.Base64;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.json.UTF8JsonGenerator;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;

/** Writes bytes with the JDK's base64, which is many times faster than Jackson's. */
final class Base64Text extends ValueSerializer<byte[]> {
  @Override
  public void serialize(byte[] bytes, JsonGenerator out, SerializationContext context) {
    if (out instanceof UTF8JsonGenerator) {
      byte[] text = Base64.getEncoder().encode(bytes);
      out.writeRawUTF8String(text, 0, text.length);
    } else {
      out.writeBinary(bytes);
    }
  }
}
