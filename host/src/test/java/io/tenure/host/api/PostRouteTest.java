package io.tenure.host.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.host.http.Call;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Post;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PostRouteTest {
  @ParameterizedTest
  @CsvSource({
    "UNAVAILABLE, UNKNOWN",
    "OVERLOADED, UNKNOWN",
    "STRANDED, UNKNOWN",
    "NOT_JOINED, UNKNOWN",
    "NOT_FOUND, NOT_FOUND",
    "FULL, FULL"
  })
  void troubleThatPassesDoesNotDenyAPost(ErrorCode met, ErrorCode told) {
    var failure = Failure.newBuilder().setCode(met).setRetryAfterMs(200);
    Response refused = Response.newBuilder().setFailure(failure).build();
    var calls = new GameCalls((_, _, reply) -> reply.respond(refused));
    var post = Request.newBuilder().setPost(Post.getDefaultInstance());
    Failure answer = calls.send(new Call(Map.of(), Map.of(), "", false), post).refusal().failure();
    assertThat(answer.getCode()).isEqualTo(told);
    assertThat(answer.getRetryAfterMs()).isEqualTo(200);
  }
}
