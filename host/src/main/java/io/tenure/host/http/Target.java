package io.tenure.host.http;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A request's path and query, decoded. The path is split first, so an id may hold a slash. */
record Target(List<String> segments, Map<String, String> parameters) {
  static Target parse(String uri) {
    try {
      var decoder = new QueryStringDecoder(uri);
      var parameters = new HashMap<String, String>();
      decoder.parameters().forEach((name, values) -> parameters.put(name, values.getLast()));
      return new Target(
          Router.segments(decoder.rawPath()).stream().map(Target::decode).toList(), parameters);
    } catch (IllegalArgumentException malformed) {
      throw malformed();
    }
  }

  /** Strictly, since replacing bad bytes would give two ids the same object. */
  private static String decode(String segment) {
    String bytes =
        QueryStringDecoder.decodeComponent(
            segment.replace("+", "%2B"), StandardCharsets.ISO_8859_1);
    try {
      return StandardCharsets.UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(bytes.getBytes(StandardCharsets.ISO_8859_1)))
          .toString();
    } catch (CharacterCodingException notUtf8) {
      throw malformed();
    }
  }

  private static Refusal malformed() {
    return new Refusal(ErrorCode.INVALID, "the URL must be percent-encoded UTF-8");
  }
}
