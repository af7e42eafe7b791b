package io.tenure.host.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tenure.core.gateway.Reply;
import io.tenure.protocol.wire.Grant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class FlatAnswersTest {
  @Test
  void theyAreTheBytesThatProtobufWouldWrite() {
    assertThat(sentBy(FlatAnswers::new)).isNotEmpty().isEqualTo(sentBy(outbox -> outbox::add));
  }

  private static byte[] sentBy(Function<Outbox, Reply> writer) {
    var sent = new CompletableFuture<byte[]>();
    try (var loop = new Loop(sent::completeExceptionally)) {
      loop.execute(
          () -> {
            var outbox = new Outbox(new Outbox.Pool(loop));
            answerInEveryWidth(writer.apply(outbox));
            sent.complete(drain(outbox));
          });
      return sent.join();
    }
  }

  private static void answerInEveryWidth(Reply reply) {
    for (int bits = 0; bits < Long.SIZE; bits++) {
      for (long number : new long[] {(1L << bits) - 1, 1L << bits}) {
        reply.done(number);
        reply.written(number, ~number, true);
        reply.written(~number, number, false);
        var state = ByteString.copyFrom(new byte[(int) (number & 0x7fff)]);
        reply.granted(number, Grant.newBuilder().setEpoch(number).setState(state).build());
      }
    }
  }

  private static byte[] drain(Outbox outbox) {
    var channel = new EmbeddedChannel();
    outbox.attach(channel);
    outbox.flush();
    ByteString all = ByteString.EMPTY;
    for (ByteBuf chunk; (chunk = channel.readOutbound()) != null; chunk.release()) {
      all = all.concat(ByteString.copyFrom(chunk.nioBuffer()));
    }
    return all.toByteArray();
  }
}
