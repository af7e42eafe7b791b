package io.tenure.host.net;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.tenure.core.port.Scheduler;
import io.tenure.core.port.Side;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.LinkHello;
import io.tenure.protocol.tls.Identity.Kind;
import io.tenure.protocol.wire.ErrorCode;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Reads the four bytes that name a new connection's format, and hands it over or refuses it. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class ProtocolDetector extends ByteToMessageDecoder {

  private static final int FORMAT_BYTES = 4;
  private static final int MOST_HELLO_BYTES = 4 << 10;
  private static final String TLS_HELLO = "\026\003";
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Loop loop;
  private final Guard guard;
  private final Outbox outbox;
  private final BiFunction<Side, Integer, TcpNetwork> networks;
  private final Supplier<ClientListener> clients;
  private Scheduler.Timer patience = () -> {};
  private boolean refused;
  private boolean welcomed;
  private boolean fromHost;

  private ProtocolDetector(
      Loop loop,
      Guard guard,
      Outbox outbox,
      BiFunction<Side, Integer, TcpNetwork> networks,
      Supplier<ClientListener> clients) {
    this.loop = loop;
    this.guard = guard;
    this.outbox = outbox;
    this.networks = networks;
    this.clients = clients;
  }

  /**
   * Takes both hosts and clients on the one port.
   *
   * @param loop the listener's
   * @param networks by the side and the number of the loop that a link asks for
   * @param clients asked once for each game server's connection
   */
  public static void serve(
      Listener listener,
      Loop loop,
      Guard guard,
      BiFunction<Side, Integer, TcpNetwork> networks,
      Supplier<ClientListener> clients) {
    var outboxes = new Outbox.Pool(loop);
    listener.accept(
        connection -> {
          guard.accepted(connection);
          connection
              .pipeline()
              .addLast(new ProtocolDetector(loop, guard, new Outbox(outboxes), networks, clients));
        });
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    patience = loop.after(PATIENCE_NANOS, context::close);
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    patience.cancel();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (refused) {
      in.skipBytes(in.readableBytes());
    } else if (fromHost) {
      awaitHello(context, in);
    } else if (!welcomed && in.readableBytes() >= FORMAT_BYTES) {
      String format = in.readString(FORMAT_BYTES, StandardCharsets.US_ASCII);
      try {
        switch (format) {
          case Link.FORMAT -> {
            guard.admit(context.channel(), Set.of(Kind.HOST));
            fromHost = true;
            awaitHello(context, in);
          }
          case ClientConnection.FORMAT -> {
            Listener.of(context.channel()).requireRoom();
            String principal =
                guard.admit(
                    context.channel(), Set.of(Kind.GAME_SERVER, Kind.OPERATOR, Kind.LIMITED));
            welcomed = true;
            clients
                .get()
                .welcome(context.channel(), principal, () -> context.pipeline().remove(this));
          }
          case "GET ", "POST", "DELE" -> redirect(context);
          default -> throw unknown(format);
        }
      } catch (Refusal refusal) {
        refuse(context, format, refusal);
      }
    }
  }

  /** A host's hello says which thread the link is for. It is left for the link to read. */
  private void awaitHello(ChannelHandlerContext context, ByteBuf in) {
    if (welcomed || in.readableBytes() < Integer.BYTES) {
      return;
    }
    int length = Math.clamp(in.getInt(in.readerIndex()), 0, MOST_HELLO_BYTES);
    if (in.readableBytes() >= Integer.BYTES + length) {
      welcomed = true;
      LinkHello hello = parse(in.nioBuffer(in.readerIndex() + Integer.BYTES, length));
      Way way = Way.accepted(hello);
      networks
          .apply(way.near(), hello.getThreads().getToLoop())
          .welcome(context.channel(), way, () -> context.pipeline().remove(this));
    }
  }

  private static LinkHello parse(ByteBuffer hello) {
    try {
      return LinkHello.parseFrom(hello);
    } catch (InvalidProtocolBufferException reportedByTheLink) {
      return LinkHello.getDefaultInstance();
    }
  }

  /** Mistaking a host's two ports is the commonest slip. */
  private void redirect(ChannelHandlerContext context) {
    refused = true;
    String answer =
        """
        HTTP/1.1 400 Bad Request\r
        content-type: application/json\r
        connection: close\r
        \r
        {"error":"INVALID","message":"this is the host's --listen port; HTTP is on its --http port"}
        """;
    context
        .writeAndFlush(Unpooled.copiedBuffer(answer, StandardCharsets.US_ASCII))
        .addListener(ChannelFutureListener.CLOSE);
  }

  private static Refusal unknown(String format) {
    if (format.startsWith(TLS_HELLO)) {
      return new Refusal(ErrorCode.INVALID, "this host was started without --tls");
    }
    String reason =
        "the format '%s' is unknown here; this port speaks %s to hosts and %s to clients"
            .formatted(format.replaceAll("[^ -~]", "?"), Link.FORMAT, ClientConnection.FORMAT);
    return new Refusal(ErrorCode.INVALID, reason);
  }

  private void refuse(ChannelHandlerContext context, String format, Refusal refusal) {
    refused = true;
    Complaints.about(context.channel().remoteAddress(), refusal.reason());
    outbox.add(
        format.startsWith("TNH")
            ? LinkHello.newBuilder().setRefusal(refusal.reason()).build()
            : ClientConnection.failure(0, refusal));
    outbox.attach(context.channel());
    outbox.closeWhenSent();
  }
}
