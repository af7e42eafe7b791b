package io.tenure.host.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tenure.core.port.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestLimiterTest implements Scheduler {
  private static final byte[] FOUR_MIB = new byte[4 << 20];

  private final RequestLimiter.Pool pool = new RequestLimiter.Pool();
  private final List<Runnable> timers = new ArrayList<>();

  @Test
  void aRequestThatTricklesIsRefusedButAnIdleConnectionIsNot() {
    EmbeddedChannel slow = connect();
    EmbeddedChannel idle = connect();
    for (EmbeddedChannel each : List.of(slow, idle)) {
      send(each, new byte[10]);
      each.pipeline().get(RequestLimiter.class).completed();
    }
    send(slow, new byte[1]);
    send(slow, new byte[1]);
    List.copyOf(timers).forEach(Runnable::run);
    assertThatThrownBy(slow::checkException).hasMessageContaining("within 60 seconds");
    idle.checkException();
  }

  @Test
  void unfinishedRequestsShareOneBoundThatSparesSmallOnes() {
    List<EmbeddedChannel> large = Stream.generate(this::connect).limit(32).toList();
    large.forEach(each -> send(each, FOUR_MIB));
    EmbeddedChannel extra = connect();
    assertThatThrownBy(() -> send(extra, FOUR_MIB)).hasMessageContaining("too many large");
    send(connect(), new byte[1024]);

    List.of(extra, large.getFirst(), large.getLast()).forEach(EmbeddedChannel::finishAndReleaseAll);
    EmbeddedChannel later = connect();
    send(later, FOUR_MIB);
    assertThat(later.inboundMessages()).hasSize(1);
  }

  private EmbeddedChannel connect() {
    return new EmbeddedChannel(new RequestLimiter(this, Guard.NONE, pool));
  }

  private static void send(EmbeddedChannel channel, byte[] bytes) {
    channel.writeInbound(Unpooled.wrappedBuffer(bytes));
  }

  @Override
  public Timer after(long delayNanos, Runnable task) {
    timers.add(task);
    return () -> timers.remove(task);
  }

  @Override
  public void soon(Runnable task) {
    timers.add(task);
  }

  @Override
  public long nowNanos() {
    return 0;
  }

  @Override
  public long wallMillis() {
    return 0;
  }
}
