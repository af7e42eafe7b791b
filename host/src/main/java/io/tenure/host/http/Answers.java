package io.tenure.host.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.host.json.Json;
import java.util.Map;

/** Turns what a handler returned into a response. */
final class Answers {
  /** Only this host's own files, no inline code, no markup from strings, and no framing. */
  private static final String PAGE_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private Answers() {}

  static FullHttpResponse of(Object value) {
    return switch (value) {
      case Content content -> page(content);
      case Binary binary ->
          response(
              HttpResponseStatus.OK,
              new Content("application/x-protobuf", binary.message().toByteArray()));
      case Done _ -> response(HttpResponseStatus.OK, json(Map.of()));
      default -> response(HttpResponseStatus.OK, json(value));
    };
  }

  static FullHttpResponse refusing(Refusal refusal) {
    Problem problem = Problem.of(refusal.failure());
    var response = response(HttpResponseStatus.valueOf(problem.status()), json(problem));
    if (problem.retryAfterMs() != null) {
      response
          .headers()
          .set(HttpHeaderNames.RETRY_AFTER, Math.ceilDiv(problem.retryAfterMs(), 1000));
    }
    return response;
  }

  private static FullHttpResponse page(Content content) {
    var response = response(HttpResponseStatus.OK, content);
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, PAGE_POLICY)
        .set(HttpHeaderNames.CACHE_CONTROL, "no-cache");
    return response;
  }

  private static Content json(Object value) {
    return new Content("application/json", Json.write(value));
  }

  private static FullHttpResponse response(HttpResponseStatus status, Content content) {
    var response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(content.bytes()));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, content.type())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, content.bytes().length)
        .set("x-content-type-options", "nosniff");
    return response;
  }
}
