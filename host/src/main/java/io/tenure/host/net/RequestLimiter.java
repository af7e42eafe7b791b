package io.tenure.host.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.tls.Identity;
import io.tenure.protocol.wire.ErrorCode;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time and memory that a request may take to arrive. It stands before a connection's
 * decoder, and raises a {@link Refusal} for the handler after it to send before closing.
 */
public final class RequestLimiter extends ChannelInboundHandlerAdapter {
  /** What a connection may have gathered however much the others have. */
  private static final int ASSURED_BYTES = 16 << 10;

  private static final long MAX_PORT_BYTES = 128 << 20;
  private static final int PATIENCE_SECONDS = 60;
  private static final Set<Identity.Kind> ANY = Set.of(Identity.Kind.values());

  /** What all the connections to one port have gathered. */
  static final class Pool {
    private long bytes;
  }

  private final Scheduler scheduler;
  private final Guard guard;
  private final Pool pool;
  private Scheduler.@Nullable Timer patience;
  private long gathered;
  private boolean refused;

  RequestLimiter(Scheduler scheduler, Guard guard, Pool pool) {
    this.scheduler = scheduler;
    this.guard = guard;
    this.pool = pool;
  }

  /** The bytes so far have become a request that is being carried out. */
  public void completed() {
    pool.bytes -= gathered;
    gathered = 0;
    if (patience != null) {
      patience.cancel();
      patience = null;
    }
  }

  /** A connection that never says anything is as slow as one that never finishes. */
  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    bePatient(context);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    completed();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var bytes = (ByteBuf) message;
    if (refused) {
      bytes.release();
      return;
    }
    gathered += bytes.readableBytes();
    pool.bytes += bytes.readableBytes();
    context.fireChannelRead(bytes);
    if (gathered > 0 && patience == null) {
      bePatient(context);
    }
    try {
      if (gathered > ASSURED_BYTES) {
        requireRoom(context);
      }
    } catch (Refusal refusal) {
      refuse(context, refusal);
    }
  }

  private void requireRoom(ChannelHandlerContext context) {
    guard.admit(context.channel(), ANY);
    if (pool.bytes > MAX_PORT_BYTES) {
      throw new Refusal(ErrorCode.OVERLOADED, "too many large requests are arriving at once", 200);
    }
  }

  private void bePatient(ChannelHandlerContext context) {
    patience =
        scheduler.after(
            TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS),
            () -> {
              if (context.channel().config().isAutoRead()) {
                String reason = "a request must arrive within " + PATIENCE_SECONDS + " seconds";
                refuse(context, new Refusal(ErrorCode.INVALID, reason));
              } else {
                // It is the host that has stopped reading.
                bePatient(context);
              }
            });
  }

  private void refuse(ChannelHandlerContext context, Refusal refusal) {
    refused = true;
    context.fireExceptionCaught(refusal);
  }
}
