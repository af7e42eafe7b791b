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
  private Answers() {}

  static FullHttpResponse of(Object value) {
    return response(
        HttpResponseStatus.OK,
        switch (value) {
          case Content content -> content;
          case Done _ -> json(Map.of());
          default -> json(value);
        });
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
