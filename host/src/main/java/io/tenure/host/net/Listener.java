package io.tenure.host.net;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.util.AttributeKey;
import io.tenure.core.port.Address;
import io.tenure.core.port.Probe;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;
import java.io.FileInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** A bound port. Connections wait in the kernel until the host is ready to {@link #accept} them. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class Listener {
  private static final int MOST_CALLERS = 16_384;

  /** A whole cluster dials a new leader at once, when its turns are longest. Netty takes 16. */
  private static final int ACCEPTS_PER_TURN = 256;

  private static final AttributeKey<Listener> LISTENER = AttributeKey.valueOf("listener");

  private final int maxCallers;
  private final Map<Loop, RequestLimiter.Pool> gathered = new ConcurrentHashMap<>();
  private final Probe probe;
  private final Channel socket;
  private Consumer<Channel> setUp = Channel::close;
  private final AtomicInteger connections = new AtomicInteger();

  /**
   * Those that have yet to send a byte, or with TLS to show a certificate, oldest first. Only the
   * accepting loop touches this.
   */
  private final SequencedSet<Channel> strangers = new LinkedHashSet<>();

  /** Waits for the bind, so it is not called on the loop. */
  public Listener(Loop loop, Address address, Probe probe) throws IOException {
    this(loop, address, probe, affordableCallers());
  }

  public Listener(Loop loop, Address address, Probe probe, int maxCallers) throws IOException {
    this.maxCallers = maxCallers;
    this.probe = probe;
    // Those of one turn are all open before the first is looked at.
    int acceptsPerTurn = Math.clamp(maxCallers / 16, 1, ACCEPTS_PER_TURN);
    ChannelFuture binding =
        loop.server()
            .option(ChannelOption.AUTO_READ, false)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator()
                    // Or epoll takes a new descriptor for a short read, and accepts one in a turn.
                    .respectMaybeMoreData(false)
                    .maxMessagesPerRead(acceptsPerTurn))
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
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on " + address + ": " + binding.cause().getMessage(), binding.cause());
    }
    socket = binding.channel();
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

  /** Until it has {@link #proved} who it is, the connection gives way when the port is full. */
  public static void awaitProof(Channel accepted) {
    accepted.pipeline().get(Stranger.class).owesProof = true;
  }

  /** The other end has shown a certificate. Does nothing to a connection that was dialled. */
  public static void proved(Channel connection) {
    if (connection.pipeline().get(Stranger.class) != null) {
      connection.pipeline().remove(Stranger.class);
    }
  }

  public boolean hasRoom() {
    return connections.get() - strangers.size() <= maxCallers;
  }

  /** Refuses a new caller that is one too many. Other hosts are not asked. */
  public void requireRoom() {
    if (!hasRoom()) {
      probe.count("connection_refused_at_limit");
      throw new Refusal(
          ErrorCode.OVERLOADED, "this port has its limit of " + maxCallers + " connections", 1_000);
    }
  }

  /** A handler for one connection, whose bound is shared with the port's others on that loop. */
  public RequestLimiter limiter(Loop loop, Guard guard) {
    return new RequestLimiter(
        loop, guard, gathered.computeIfAbsent(loop, _ -> new RequestLimiter.Pool()));
  }

  /**
   * Linux doubles a process's table of descriptors when it is full, which stalls the thread that
   * accepts for tens of milliseconds, just as a crowd arrives. It never shrinks, so it is grown
   * now.
   */
  public static synchronized void growDescriptorTable() throws IOException {
    var opened = new ArrayList<FileInputStream>();
    try {
      for (int left = Math.min(affordableCallers(), 4_096); left > 0; left--) {
        opened.add(new FileInputStream("/dev/null"));
      }
    } finally {
      for (FileInputStream each : opened) {
        each.close();
      }
    }
  }

  /**
   * A host that cannot open a file stops. With a quarter of the descriptors for each of its two
   * ports, and their slack, three eighths are left for files and for dialling.
   */
  private static int affordableCallers() {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return Math.clamp(system.getMaxFileDescriptorCount() / 4, 1, MOST_CALLERS);
  }

  private void admit(Channel connection) {
    // The extra quarter is for other hosts, and for telling callers why they are refused.
    if (connections.get() >= maxCallers + maxCallers / 4 && !dropStranger()) {
      probe.count("connection_refused_at_limit");
      connection.close();
      return;
    }
    connections.incrementAndGet();
    connection.closeFuture().addListener(_ -> connections.decrementAndGet());
    connection.pipeline().addLast(new Stranger());
    setUp.accept(connection);
  }

  /** Strangers must not keep out a host, a game server or a health check. */
  private boolean dropStranger() {
    if (strangers.isEmpty()) {
      return false;
    }
    probe.count("mute_connection_dropped");
    strangers.removeFirst().close();
    return true;
  }

  /** Stands in a connection's pipeline for as long as it is a stranger's. */
  private final class Stranger extends ChannelInboundHandlerAdapter {
    private boolean owesProof;

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      strangers.add(context.channel());
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      strangers.remove(context.channel());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      if (!owesProof) {
        context.pipeline().remove(this);
      }
      context.fireChannelRead(bytes);
    }
  }
}
