package io.tenure.host.net;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** What both ports do about large answers that their callers have yet to read. */
public final class Unread {
  private static final int STALLED_SECONDS = 15;
  private static final int RETRY_MS = 200;

  private Unread() {}

  /** What is sent in place of an answer that there is no room for. */
  public static Refusal dropped(boolean changedNothing, String why) {
    return new Refusal(
        changedNothing ? ErrorCode.OVERLOADED : ErrorCode.UNKNOWN,
        "the answer was dropped: " + why,
        RETRY_MS);
  }

  /** Closes a connection that keeps others' room, once it has read nothing between two checks. */
  public static ChannelHandler timeout(BooleanSupplier keepsRoom) {
    return new IdleStateHandler(true, 0, STALLED_SECONDS, 0, TimeUnit.SECONDS) {
      @Override
      protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
        if (!event.isFirst() && keepsRoom.getAsBoolean()) {
          var _ = context.close();
        }
      }
    };
  }
}
