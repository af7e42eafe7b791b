package io.tenure.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Int32Value;
import com.google.protobuf.Message;
import io.tenure.core.port.Network;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A message that no link would carry fails by itself, and its sender lives. */
class MessageSizeTest {
  private final World world = new World(1);
  private final List<BytesValue> received = new ArrayList<>();
  private final Machine<Messenger> caller = world.machine("a", "h1", this::boot).start();
  private final Machine<Messenger> server = world.machine("a", "h2", this::boot).start();

  @Test
  void aRequestOrAnAnswerThatIsTooLargeIsRefusedByName() {
    for (Message request :
        List.of(bytes(Network.MAX_BODY_BYTES), Int32Value.of(Network.MAX_BODY_BYTES))) {
      assertThatThrownBy(() -> call(request))
          .hasMessageContaining("a BytesValue of 16777221 bytes");
    }
    assertThat(received).isEmpty();
    assertThat(call(Int32Value.of(Network.MAX_BODY_BYTES - 5)).getSerializedSize())
        .isEqualTo(Network.MAX_BODY_BYTES);
  }

  @Test
  void aOneWayMessageThatIsTooLargeIsDroppedAndCounted() {
    caller.get().send(server.address(), bytes(Network.MAX_BODY_BYTES));
    caller.get().send(server.address(), bytes(1));
    world.runFor(Duration.ofSeconds(1));
    assertThat(received).containsExactly(bytes(1));
    assertThat(world.probe("message_too_large")).isOne();
  }

  private BytesValue call(Message request) {
    return world.await(
        caller.get().call(server.address(), request, BytesValue.class, 10_000_000_000L));
  }

  private Messenger boot(Ports ports) {
    var messenger = new Messenger(ports);
    messenger.on(BytesValue.class, Messenger.Scope.GROUP, (from, body) -> received.add(body));
    messenger.serve(
        Int32Value.class, Messenger.Scope.GROUP, (from, size) -> Async.of(bytes(size.getValue())));
    return messenger;
  }

  private static BytesValue bytes(int size) {
    return BytesValue.of(ByteString.copyFrom(new byte[size]));
  }
}
