package io.tenure.host.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;

@EnabledIf("io.netty.channel.epoll.Epoll#isAvailable")
@Timeout(120)
@SuppressWarnings("FutureReturnValueIgnored")
class SenderTest {
  private final List<Throwable> bugs = new CopyOnWriteArrayList<>();
  private final Random dice = new Random(1);
  private final AtomicInteger turns = new AtomicInteger();
  private final Loop loop = new Loop(bugs::add);
  private final Sender sender =
      new Sender(loop, () -> dice.nextInt(4) > 0, _ -> turns.incrementAndGet());

  @AutoClose
  private final ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());

  SenderTest() throws IOException {}

  @AfterEach
  void stop() {
    loop.close();
    assertThat(bugs).isEmpty();
  }

  @Test
  void bytesKeepTheirOrderWhicheverThreadWritesThemAndHoweverLittleTheSocketTakes()
      throws Exception {
    var bytes = new byte[16 << 20];
    dice.nextBytes(bytes);
    Channel channel = connect();
    try (Socket far = server.accept()) {
      loop.execute(() -> writeFrom(0, bytes, channel));
      assertThat(Arrays.mismatch(far.getInputStream().readAllBytes(), bytes)).isEqualTo(-1);
    }
    assertThat(turns).hasValueGreaterThan(10);
  }

  @Test
  void aCloseAmidWritesEndsThemAllAndReachesTheOtherSide() throws Exception {
    for (int round = 0; round < 50; round++) {
      Channel channel = connect();
      try (Socket far = server.accept()) {
        var writes = new ArrayList<ChannelFuture>();
        Runnable burst =
            () -> {
              for (byte i = 0; i < 8; i++) {
                writes.add(channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {i})));
              }
              channel.close();
            };
        CompletableFuture.runAsync(burst, loop).join();
        assertThat(new byte[] {0, 1, 2, 3, 4, 5, 6, 7})
            .startsWith(far.getInputStream().readAllBytes());
        for (ChannelFuture write : writes) {
          write.await();
        }
      }
    }
    assertThat(turns).hasPositiveValue();
  }

  private Channel connect() throws InterruptedException {
    Channel channel =
        loop.dialer()
            .option(ChannelOption.SO_SNDBUF, 64 << 10)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(server.getLocalSocketAddress())
            .sync()
            .channel();
    CompletableFuture.runAsync(() -> sender.serve(channel), loop).join();
    return channel;
  }

  /** Half of the writes follow the last before that has ended. */
  private void writeFrom(int at, byte[] bytes, Channel channel) {
    int size = Math.min(dice.nextInt(1 << dice.nextInt(20)), bytes.length - at);
    ChannelFuture write = channel.writeAndFlush(Unpooled.wrappedBuffer(bytes, at, size));
    if (at == bytes.length) {
      write.addListener(ChannelFutureListener.CLOSE);
    } else if (dice.nextBoolean()) {
      write.addListener(_ -> writeFrom(at + size, bytes, channel));
    } else {
      loop.execute(() -> writeFrom(at + size, bytes, channel));
    }
  }
}
