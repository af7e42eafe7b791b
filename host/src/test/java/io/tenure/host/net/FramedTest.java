package io.tenure.host.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.TooLongFrameException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FramedTest {
  private static final int MOST_BYTES = 4 << 20;

  private final UnpooledByteBufAllocator memory = new UnpooledByteBufAllocator(false);
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<byte[]> frames = new ArrayList<>();
  private final List<Throwable> failures = new ArrayList<>();

  FramedTest() {
    channel.config().setAllocator(memory);
    new Framed() {
      @Override
      void read(ByteBuf frame) {
        frames.add(ByteBufUtil.getBytes(frame));
        frame.skipBytes(frame.readableBytes() / 2);
      }

      @Override
      public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        failures.add(cause);
      }
    }.install(channel.pipeline(), MOST_BYTES);
  }

  @Test
  void framesAreTheSameHoweverTheStreamIsCut() {
    var random = new Random(1);
    var sent = new ArrayList<byte[]>();
    ByteBuf stream = Unpooled.buffer();
    for (int i = 0; i < 2000; i++) {
      var frame = new byte[random.nextInt(1 << random.nextInt(12))];
      random.nextBytes(frame);
      sent.add(frame);
      stream.writeInt(frame.length).writeBytes(frame);
    }
    while (stream.isReadable()) {
      int cut = 1 + random.nextInt(1 << random.nextInt(12));
      channel.writeInbound(stream.readRetainedSlice(Math.min(cut, stream.readableBytes())));
    }
    assertThat(frames).containsExactlyElementsOf(sent);
    assertThat(stream.refCnt()).isOne();
    assertThat(memory.metric().usedHeapMemory()).isZero();
  }

  @Test
  void aLengthAloneClaimsLittleMemoryAndClosingFreesThat() {
    channel.writeInbound(Unpooled.copyInt(MOST_BYTES, 0));
    assertThat(memory.metric().usedHeapMemory()).isBetween(1L, 1024L);
    channel.finish();
    assertThat(memory.metric().usedHeapMemory()).isZero();
    assertThat(frames).isEmpty();
  }

  @Test
  void aLengthWithItsTopBitSetIsTooLong() {
    channel.writeInbound(Unpooled.copyShort(-1), Unpooled.copyShort(-4));
    assertThat(failures).singleElement().isInstanceOf(TooLongFrameException.class);
    assertThat(frames).isEmpty();
  }
}
