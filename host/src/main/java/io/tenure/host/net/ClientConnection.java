package io.tenure.host.net;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.TooLongFrameException;
import io.tenure.core.gateway.Caller;
import io.tenure.core.gateway.Gateway;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.Limits;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Tenancy;

/** One game server's connection, in the format of client.proto. */
final class ClientConnection extends Framed implements Caller {
  static final String FORMAT = "TNC1";
  private static final int MAX_OPEN_REQUESTS = 65_536;
  private static final int SMALL_ANSWER_BYTES = 1 << 10;

  /** A client that leaves this much unread is not read from until it catches up. */
  private static final WriteBufferWaterMark UNREAD = new WriteBufferWaterMark(4 << 20, 16 << 20);

  private final Loop loop;
  private final Gateway gateway;
  private final Outbox outbox;
  private final Channel channel;
  private final String principal;
  private int openRequests;

  ClientConnection(Loop loop, Gateway gateway, Outbox outbox, Channel channel, String principal) {
    this.loop = loop;
    this.gateway = gateway;
    this.outbox = outbox;
    this.channel = channel;
    this.principal = principal;
  }

  static Response failure(long id, Refusal refusal) {
    return Response.newBuilder().setId(id).setFailure(refusal.failure()).build();
  }

  void start() {
    channel.config().setWriteBufferWaterMark(UNREAD);
    install(channel.pipeline(), Limits.FRAME_BYTES);
    outbox.attach(channel);
  }

  @Override
  public String principal() {
    return principal;
  }

  @Override
  public boolean tellWanted(Tenancy tenancy) {
    if (!channel.isActive() || outbox.isFull()) {
      return false;
    }
    outbox.add(Response.newBuilder().setWanted(tenancy).build());
    return true;
  }

  @Override
  void read(ByteBuf frame) throws InvalidProtocolBufferException {
    Request request = Request.parseFrom(frame.nioBuffer());
    if (openRequests >= MAX_OPEN_REQUESTS || outbox.isFull()) {
      String reason = "too many requests or unread answers on one connection";
      outbox.add(failure(request.getId(), new Refusal(ErrorCode.OVERLOADED, reason, 200)));
      return;
    }
    openRequests++;
    loop.guard(
        () -> {
          Async<Response> response = gateway.handle(this, request);
          response.always(() -> answer(response.now()));
        });
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    channel.config().setAutoRead(channel.isWritable());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof TooLongFrameException) {
      String reason = "a frame may have at most " + Limits.FRAME_BYTES + " bytes";
      outbox.add(failure(0, new Refusal(ErrorCode.TOO_LARGE, reason)));
      outbox.flush();
    }
    super.exceptionCaught(context, cause);
  }

  private void answer(Response response) {
    openRequests--;
    if (outbox.isFull() && response.getSerializedSize() > SMALL_ANSWER_BYTES) {
      String reason = "the answer was dropped, as earlier ones are still unread";
      outbox.add(failure(response.getId(), new Refusal(ErrorCode.UNKNOWN, reason, 200)));
    } else {
      outbox.add(response);
    }
  }
}
