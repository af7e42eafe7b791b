package io.tenure.host.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.tenure.core.port.Address;
import io.tenure.core.port.Probe;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** A bound port. Connections wait in the kernel until the host is ready to {@link #accept} them. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class Listener {
  private static final int MAX_CONNECTIONS = 16_384;

  private final Probe probe;
  private final Channel socket;
  private Consumer<Channel> setUp = Channel::close;
  private int connections;

  /** Waits for the bind, so it is not called on the loop. */
  public Listener(Loop loop, Address address, Probe probe) throws IOException {
    this.probe = probe;
    ChannelFuture bound =
        loop.server()
            .option(ChannelOption.AUTO_READ, false)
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

  private void admit(Channel connection) {
    if (connections >= MAX_CONNECTIONS) {
      probe.count("connection_refused_at_limit");
      connection.close();
      return;
    }
    connections++;
    connection.closeFuture().addListener(_ -> connections--);
    setUp.accept(connection);
  }
}
