package io.tenure.host.tls;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** Stops reading from a caller that runs ahead of its handshake. Netty would keep all it sends. */
@SuppressWarnings("FutureReturnValueIgnored")
final class PausingSslHandler extends SslHandler {
  /** Above the JDK's limit for a handshake's message, so no handshake waits for more. */
  private static final int MOST_EARLY_BYTES = 48 << 10;

  private boolean paused;

  PausingSslHandler(SSLEngine engine, Executor steps) {
    super(engine, steps);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws SSLException {
    if (!paused && in.readableBytes() > MOST_EARLY_BYTES && !handshakeFuture().isDone()) {
      pause(context, true);
      handshakeFuture().addListener(_ -> pause(context, false));
    }
    super.decode(context, in, out);
  }

  /** Netty's own asks for more during a handshake, even with reading switched off. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (!paused) {
      super.channelReadComplete(context);
    }
  }

  /** Requests that came with the end of a handshake have yet to be decoded, and go first. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event instanceof ChannelInputShutdownEvent
        && !handshakeFuture().isDone()
        && actualReadableBytes() > 0) {
      handshakeFuture()
          .addListener(
              _ -> context.executor().execute(() -> context.fireUserEventTriggered(event)));
    } else {
      super.userEventTriggered(context, event);
    }
  }

  private void pause(ChannelHandlerContext context, boolean wanted) {
    paused = wanted;
    context.channel().config().setAutoRead(!wanted);
  }
}
