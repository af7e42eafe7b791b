package io.tenure.host.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.util.AttributeKey;
import io.tenure.core.port.Address;
import io.tenure.core.port.Probe;
import io.tenure.core.rpc.ByteBudget;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** A bound port. Connections wait in the kernel until the host is ready to {@link #accept} them. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class Listener {
  private static final int USUAL_CALLERS = 16_384;

  /** A whole cluster dials a new leader at once, when its turns are longest. Netty takes 16. */
  private static final int ACCEPTS_PER_TURN = 256;

  private static final AttributeKey<Listener> LISTENER = AttributeKey.valueOf("listener");

  private final int maxCallers;
  private final Gathering.Pool gathered = new Gathering.Pool();
  private final ByteBudget unread = new ByteBudget(128, "answers that are not yet read");
  private final Probe probe;
  private final Channel socket;
  private Consumer<Channel> setUp = Channel::close;
  private final AtomicInteger connections = new AtomicInteger();

  /** Waits for the bind, so it is not called on the loop. */
  public Listener(Loop loop, Address address, Probe probe) throws IOException {
    this(loop, address, probe, USUAL_CALLERS);
  }

  Listener(Loop loop, Address address, Probe probe, int maxCallers) throws IOException {
    this.maxCallers = maxCallers;
    this.probe = probe;
    ChannelFuture bound =
        loop.server()
            .option(ChannelOption.AUTO_READ, false)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(ACCEPTS_PER_TURN))
            .childAttr(LISTENER, this)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel connection) {
                    admit(connection);
                  }
                })
            .bind(Endpoints.resolve(address))
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
    }
    socket = bound.channel();
  }

  /** With the port that the system chose, if port 0 was asked for. */
  public Address address() {
    return Endpoints.of((InetSocketAddress) socket.localAddress());
  }

  /** Gives each new connection to {@code setUp}, which adds its handlers. */
  public void accept(Consumer<Channel> setUp) {
    this.setUp = setUp;
    socket.config().setAutoRead(true);
  }

  /** The one that accepted this connection. */
  public static Listener of(Channel connection) {
    return connection.attr(LISTENER).get();
  }

  /** Refuses a new caller that is one too many. Other hosts are not asked. */
  public void requireRoom() {
    if (connections.get() > maxCallers) {
      probe.count("connection_refused_at_limit");
      throw new Refusal(
          ErrorCode.OVERLOADED, "this port has its limit of " + maxCallers + " connections", 1_000);
    }
  }

  /** A handler for one connection, whose bound is shared with the port's others on that loop. */
  public Gathering gathering(Loop loop, Guard guard) {
    return new Gathering(loop, guard, gathered);
  }

  /** For the answers of connections that have no {@link Outbox}. */
  public ByteBudget unread() {
    return unread;
  }

  private void admit(Channel connection) {
    // The extra quarter is for other hosts, and for telling callers why they are refused.
    if (connections.get() >= maxCallers + maxCallers / 4) {
      probe.count("connection_refused_at_limit");
      connection.close();
      return;
    }
    connections.incrementAndGet();
    connection.closeFuture().addListener(_ -> connections.decrementAndGet());
    setUp.accept(connection);
  }
}
