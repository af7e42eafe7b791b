package io.tenure.host.net;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.tenure.core.port.Address;
import io.tenure.core.port.Lane;
import io.tenure.core.port.Network;
import io.tenure.core.port.Packet;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Probe;
import io.tenure.core.port.Side;
import io.tenure.core.wire.RelayedPacket;
import io.tenure.core.work.Timings;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One thread's network port, over TCP. A link is dialled at the first packet for an address and
 * {@link Way}, carries both directions, and is closed after about a minute without traffic.
 *
 * <p>TCP gives a connection up only after longer than a lease can spare, and doubles its waits
 * meanwhile. So beside a link that has gone {@link Silence silent} a <b>spare</b> is dialled, again
 * and again, and both ends move to it if it is answered first.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class TcpNetwork implements Network {
  static final long SWEEP_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long REVIEW_NANOS = Timings.LINK_REVIEW_NANOS;
  private static final int CONNECT_MS = 2_500;

  /** Besides the round trips. It ends before the next review, which dials sooner than TCP would. */
  private static final int SPARE_CONNECT_MS = 300;

  /** With fewer, writes are few and large, and a sender costs more than it saves. */
  private static final int MANY_PEERS = 4;

  private final Loop loop;
  private final Peer self;
  private final Guard guard;
  private final Probe probe;
  private final Outbox.Pool outboxes;
  private final Side side;
  private final Map<Way, Map<Address, Link>> ways = new HashMap<>();
  private final Map<Address, Link> states = routes(Way.OF_STATES);
  private final List<TcpNetwork> siblings = new ArrayList<>();
  private final Set<Link> connected = new LinkedHashSet<>();
  private final Map<Address, Integer> turns = new HashMap<>();

  /** For each address dialled, the hosts that the certificates shown there were bound to. */
  private final Map<Address, Set<Optional<String>>> reached = new HashMap<>();

  private @Nullable Receiver receiver;
  private @Nullable Sender sender;

  public TcpNetwork(Loop loop, Side side, Peer self, Guard guard, Probe probe) {
    this.side = side;
    this.guard = guard;
    this.loop = loop;
    this.self = self;
    this.probe = probe;
    outboxes = new Outbox.Pool(loop);
  }

  @Override
  public void listen(Receiver receiver) {
    this.receiver = receiver;
    loop.every(SWEEP_NANOS, this::sweep);
    loop.every(REVIEW_NANOS, this::review);
  }

  /** Has two threads' ports tell each other of the processes that they meet. */
  public void pairWith(TcpNetwork other) {
    siblings.add(other);
    other.siblings.add(this);
  }

  /** Before any link is made. What keeps leases alive never waits for that thread. */
  public void useSender() {
    sender = new Sender(loop, () -> loop.isBusy() && states.size() >= MANY_PEERS, probe);
  }

  /** Takes a connection from the loop that accepted it. {@code ready} runs once it can be read. */
  void welcome(Channel connection, Way way, Runnable ready) {
    loop.adopt(
        connection,
        () -> {
          attach(new Link(this, new Outbox(outboxes), self, null, way), connection);
          ready.run();
        });
  }

  @Override
  public void send(Address to, Packet packet) {
    Link link = linkWithRoom(to, Way.to(to, side, Side.of(packet), Lane.of(packet.body())));
    if (link != null) {
      link.send(sealed(packet));
    }
  }

  private Packet sealed(Packet packet) {
    if (packet.body() instanceof RelayedPacket envelope && !envelope.getPassedOn()) {
      RelayedPacket body = guard.seal(envelope);
      if (body.getSerializedSize() <= MAX_BODY_BYTES) {
        return new Packet(
            packet.group(), packet.clusterId(), packet.version(), packet.call(), body);
      }
    }
    return packet;
  }

  @Override
  public boolean mayBeAt(Peer peer, Address called) {
    String host = peer.address().meantFor();
    return !guard.encrypts()
        || (called.isMeantFor(host)
            && (peer.address().equals(called)
                || wasMetAt(called, Optional.empty())
                || wasMetAt(called, Optional.of(host))));
  }

  /** The link's certified host, if there is only its own word that it listens at the address. */
  private Optional<String> claimant(Link link, Address address) {
    return link.dialled() || wasMetAt(address, link.certified())
        ? Optional.empty()
        : link.certified();
  }

  /** Such a link is not given up on the claimant's word, but only once it fails. */
  private static boolean isOfAnother(Link link, Optional<String> claimant) {
    return claimant.isPresent()
        && link.certified().isPresent()
        && !link.certified().equals(claimant);
  }

  private boolean wasMetAt(Address address, Optional<String> host) {
    return reached.getOrDefault(address, Set.of()).contains(host);
  }

  @Override
  public boolean isStalled(Address to) {
    Link link = routes(Way.to(to, Side.SHARDS, Side.SHARDS, Lane.DATA)).get(to);
    return link != null && link.isStalled();
  }

  Guard guard() {
    return guard;
  }

  @Override
  public void sendFlat(Address to, Packet stamps, byte[] bytes, int offset, int length) {
    Link link = linkWithRoom(to, Way.to(to, side, Side.SHARDS, Lane.DATA));
    if (link != null) {
      link.sendFlat(stamps, bytes, offset, length);
    }
  }

  private @Nullable Link linkWithRoom(Address to, Way way) {
    Link link = routes(way).get(to);
    if (link != null && !link.mayCarry(to) && claimant(link, to).isPresent()) {
      link.leave();
      link = null;
    }
    if (link == null) {
      link = route(to, way);
      dial(link, to, CONNECT_MS);
    }
    if (guard.encrypts() && !link.takesFor(to)) {
      probe.count("packet_dropped_for_other_host");
      return null;
    }
    if (link.isFull()) {
      probe.count("packet_dropped_for_slow_peer");
      return null;
    }
    return link;
  }

  @Nullable Parser<? extends Message> parser(int typeId) {
    return receiver().parser(typeId);
  }

  void passOver(Peer from, InvalidProtocolBufferException unreadable) {
    probe.count("packet_unreadable");
    Complaints.passedOver(from.address(), unreadable.getMessage());
  }

  void deliver(Peer from, Packet packet) {
    loop.guard(() -> receiver().receive(from, packet));
  }

  void deliverFlat(Peer from, Packet stamps, byte[] bytes, int length) {
    loop.guard(() -> receiver().receiveFlat(from, stamps, bytes, 0, length));
  }

  /**
   * A link that has heard its peer's hello becomes the route to its address, as a rule unless there
   * is one to the same process. That is the address dialled, which need not be the one advertised.
   */
  void offer(Link link, Address address, Peer peer) {
    Optional<String> claimant = claimant(link, address);
    boolean restarted = meet(address, peer, claimant);
    for (TcpNetwork other : siblings) {
      other.loop.post(
          () -> {
            if (other.meet(address, peer, claimant)) {
              other.receiver().disconnected(address);
            }
          });
    }
    routes(link.way())
        .merge(
            address,
            link,
            (route, _) ->
                link.redials() == 0 && isAgreed(link) && !isOfAnother(route, claimant)
                    ? link
                    : route);
    if (restarted) {
      loop.guard(() -> receiver().disconnected(address));
    }
  }

  /** A spare takes the place of the route, unless that is this host's own and better one. */
  void moveTo(Link spare) {
    Address address = Objects.requireNonNull(spare.address());
    Link route = routes(spare.way()).getOrDefault(address, spare);
    if (isOfAnother(route, claimant(spare, address))
        || (route.redials() == spare.redials() && route != spare && !isAgreed(spare))) {
      return;
    }
    routes(spare.way()).put(address, spare);
    if (route != spare) {
      route.leave();
      probe.count("connection_replaced");
      loop.guard(() -> receiver().interrupted(address, spare.way().lane()));
    }
  }

  /**
   * Two hosts may dial each other at once. Both then settle on the same link, and the other goes
   * idle. With one link for each direction, no packet could carry TCP's acknowledgements.
   */
  private boolean isAgreed(Link link) {
    return link.dialled() == self.incarnation() < Objects.requireNonNull(link.peer()).incarnation();
  }

  /**
   * A peer that knows this host by two addresses, as it may a seed, may have left a link that it
   * dialled. Answers go back on the one that it uses, or each packet would be followed by a bare
   * acknowledgement.
   */
  void heardOn(Link link) {
    Link route = routes(link.way()).get(link.address());
    if (route != null
        && route != link
        && !route.dialled()
        && Objects.equals(route.peer(), link.peer())) {
      routes(link.way()).put(link.address(), link);
    }
  }

  boolean unroute(Link link) {
    return routes(link.way()).remove(link.address(), link);
  }

  void closed(Link link, boolean broken) {
    connected.remove(link);
    Address address = link.address();
    if (broken && address != null) {
      failed(link, address, true);
    }
  }

  long queuedBytes() {
    return outboxes.queuedBytes();
  }

  void sweep() {
    List.copyOf(connected).forEach(link -> link.sweep(guard));
  }

  /** Drops the links to an earlier process at that address, and says whether there were any. */
  private boolean meet(Address address, Peer peer, Optional<String> claimant) {
    boolean restarted = false;
    for (Map<Address, Link> routes : ways.values()) {
      Link earlier = routes.get(address);
      if (earlier == null || isOfAnother(earlier, claimant)) {
        continue;
      }
      Peer known = earlier.peer();
      // If the peer's machine lost power, nothing has told the old link so.
      if (known == null ? earlier.unused() : known.incarnation() != peer.incarnation()) {
        earlier.drop();
        restarted |= known != null;
      }
    }
    return restarted;
  }

  private Map<Address, Link> routes(Way way) {
    return ways.computeIfAbsent(way, _ -> new HashMap<>());
  }

  private Link route(Address to, Way way) {
    var link = new Link(this, new Outbox(outboxes), self, to, way);
    routes(way).put(to, link);
    return link;
  }

  /** Each dial starts at the next of a name's addresses, so that all are met in time. */
  private void dial(Link link, Address to, int connectMs) {
    resolve(
        to,
        found -> {
          var order = new ArrayList<>(found);
          if (order.size() > 1) {
            Collections.rotate(order, 1 - turns.merge(to, 1, Integer::sum));
          }
          connect(link, to, order.iterator(), connectMs, true);
        });
  }

  private void resolve(Address address, Consumer<List<InetSocketAddress>> then) {
    Endpoints.resolveAll(address, found -> loop.execute(() -> then.accept(found)));
  }

  private void connect(
      Link link, Address to, Iterator<InetSocketAddress> left, int connectMs, boolean refused) {
    if (!left.hasNext()) {
      failed(link, to, refused);
      return;
    }
    InetSocketAddress at = left.next();
    ChannelFuture attempt =
        loop.dialer()
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, connectMs)
            .handler(new UntilLinked())
            .connect(at);
    if (Endpoints.isNamed(to)) {
      abandonIfMoved(attempt.channel(), to, at);
    }
    attempt.addListener(
        _ -> {
          if (attempt.isSuccess() && link.isNeedless()) {
            attempt.channel().close();
            link.drop();
          } else if (attempt.isSuccess()) {
            secure(link, to, attempt.channel());
          } else {
            boolean silent = attempt.cause() instanceof ConnectTimeoutException;
            connect(link, to, left, connectMs, refused && !silent);
          }
        });
  }

  /** A dial or a handshake that gets no answer would otherwise wait out its seconds. */
  private void abandonIfMoved(Channel dialling, Address to, InetSocketAddress at) {
    loop.after(
        REVIEW_NANOS,
        () -> {
          if (dialling.isOpen() && dialling.pipeline().get(UntilLinked.class) != null) {
            resolve(
                to,
                current -> {
                  if (current.isEmpty() || current.contains(at)) {
                    abandonIfMoved(dialling, to, at);
                  } else {
                    dialling.close();
                  }
                });
          }
        });
  }

  private void review() {
    for (Link link : List.copyOf(connected)) {
      Address address = link.address();
      if (address != null) {
        reviewName(link, address);
        if (link.needsSpare() && routes(link.way()).get(address) == link) {
          dialSpare(link, address);
        }
        link.review();
      }
    }
  }

  private void dialSpare(Link silent, Address address) {
    Link spare = silent.newSpare(new Outbox(outboxes), self);
    dial(spare, address, SPARE_CONNECT_MS + 3 * silent.roundTripMillis());
    loop.after(
        TimeUnit.MILLISECONDS.toNanos(CONNECT_MS),
        () -> {
          if (spare.peer() == null) {
            spare.drop();
          }
        });
  }

  /**
   * A machine that is gone resets nothing, so a link to a name that has moved on would stay until
   * TCP gave up. And a seed's name may stand for many hosts, this one included, which are called in
   * turn. Either way the link says goodbye, and the next packet dials afresh.
   */
  private void reviewName(Link link, Address address) {
    if (link.inDoubt() && Endpoints.isNamed(address)) {
      resolve(address, link::leaveUnlessAt);
    }
  }

  private void secure(Link link, Address to, Channel channel) {
    guard
        .dialled(channel)
        .addListener(
            shown -> {
              if (shown.isSuccess()) {
                reached.computeIfAbsent(to, _ -> new HashSet<>()).add(guard.boundHost(channel));
                channel.pipeline().remove(UntilLinked.class);
                channel.write(Unpooled.copiedBuffer(Link.FORMAT, StandardCharsets.US_ASCII));
                attach(link.mayGoTo(guard.boundHost(channel)) ? link : emptied(link, to), channel);
              } else {
                channel.close();
                failed(link, to, !(shown.cause() instanceof SslHandshakeTimeoutException));
              }
            });
  }

  /** Another host listens there than the link's packets are for. Its connection is kept. */
  private Link emptied(Link link, Address to) {
    probe.count("packet_dropped_for_other_host");
    link.drop();
    var empty = new Link(this, new Outbox(outboxes), self, to, link.way());
    routes(link.way()).putIfAbsent(to, empty);
    return empty;
  }

  private void attach(Link link, Channel channel) {
    connected.add(link);
    if (sender != null && link.way().lane() == Lane.DATA) {
      sender.serve(channel);
    }
    link.attach(channel);
  }

  /** Packets for an address that has just failed gather for a moment, so that dialling is paced. */
  private void failed(Link link, Address address, boolean report) {
    boolean wasRoute = unroute(link);
    link.drop();
    if (wasRoute) {
      Link next = route(address, link.way());
      loop.after(
          REDIAL_NANOS,
          () -> {
            if (next.unused()) {
              next.drop();
            } else {
              dial(next, address, CONNECT_MS);
            }
          });
      if (report) {
        probe.count("connection_lost");
        loop.soon(() -> receiver().disconnected(address));
      }
    }
  }

  /** A failure during the handshake is reported through the handshake's own result. */
  private static final class UntilLinked extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }

  private Receiver receiver() {
    return Objects.requireNonNull(receiver);
  }
}
