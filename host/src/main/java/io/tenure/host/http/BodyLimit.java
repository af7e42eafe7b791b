package io.tenure.host.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a request's body. One that is too large is passed on at once as a failed request, to be
 * refused in its turn, and the rest of it is read and dropped.
 */
final class BodyLimit extends HttpObjectAggregator {
  /** The largest state in base64, with room to spare. */
  private static final int MAX_BYTES = 6 << 20;

  BodyLimit() {
    super(MAX_BYTES);
  }

  @Override
  protected @Nullable Object newContinueResponse(
      HttpMessage start, int limit, ChannelPipeline pipeline) {
    // Any answer from here goes out of turn, so only "100 Continue", which is not final, may.
    return !HttpUtil.is100ContinueExpected(start) || HttpUtil.getContentLength(start, 0L) > limit
        ? null
        : super.newContinueResponse(start, limit, pipeline);
  }

  @Override
  protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
    var failed = new DefaultFullHttpRequest(oversized.protocolVersion(), HttpMethod.POST, "/");
    String reason = "a body may have at most 6 MiB, and a state 4 MiB";
    failed.setDecoderResult(DecoderResult.failure(new Refusal(ErrorCode.TOO_LARGE, reason)));
    context.fireChannelRead(failed);
  }
}
