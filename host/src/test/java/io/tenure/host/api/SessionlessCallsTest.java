package io.tenure.host.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.host.http.Call;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.ObjectRef;
import io.tenure.protocol.wire.Post;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Update;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SessionlessCallsTest {
  private static final Call EXPOSED = new Call(Map.of(), Map.of(), "", true);

  private final GameCalls calls =
      new GameCalls((_, _, reply) -> reply.respond(Response.getDefaultInstance()));

  static List<Request.Builder> sessionless() {
    return List.of(
        Request.newBuilder().setPost(Post.getDefaultInstance()),
        Request.newBuilder().setLook(ObjectRef.getDefaultInstance()),
        Request.newBuilder().setUpdate(Update.getDefaultInstance()));
  }

  @ParameterizedTest
  @MethodSource("sessionless")
  void beyondLoopbackAndWithoutTlsACallMustNameItsGroup(Request.Builder request) {
    var named = new Call(Map.of(), Map.of("group", "1x9k2ab"), "", true);
    var local = new Call(Map.of(), Map.of(), "", false);

    assertThatThrownBy(() -> calls.send(EXPOSED, request)).hasMessageContaining("?group=ID");
    assertThat(calls.send(named, request).succeeded()).isTrue();
    assertThat(calls.send(local, request).succeeded()).isTrue();
  }

  @Test
  void aCallInASessionNeedNotNameItsGroup() {
    var read = Request.newBuilder().setRead(Hold.getDefaultInstance());

    assertThat(calls.send(EXPOSED, read).succeeded()).isTrue();
  }
}
