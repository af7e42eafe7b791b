package io.tenure.host.net;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.tenure.protocol.tls.TlsFailures;
import java.io.IOException;
import javax.net.ssl.SSLException;

/** A connection that reads frames behind their lengths, and is closed at the first bad one. */
@SuppressWarnings("FutureReturnValueIgnored")
abstract class Framed extends ChannelInboundHandlerAdapter {

  /** The frame is valid only during the call. */
  abstract void read(ByteBuf frame) throws InvalidProtocolBufferException;

  final void install(ChannelPipeline pipeline, int maxFrameBytes) {
    int prefix = Integer.BYTES;
    pipeline.addLast(
        new LengthFieldBasedFrameDecoder(maxFrameBytes + prefix, 0, prefix, 0, prefix), this);
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message)
      throws InvalidProtocolBufferException {
    var frame = (ByteBuf) message;
    try {
      if (context.channel().isOpen()) {
        read(frame);
      }
    } finally {
      frame.release();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    boolean routine =
        cause instanceof IOException && !(cause instanceof InvalidProtocolBufferException);
    if (!routine && context.channel().isOpen()) {
      Complaints.about(
          context.channel().remoteAddress(),
          cause.getCause() instanceof SSLException tls
              ? TlsFailures.explain(tls)
              : cause.toString());
    }
    context.close();
  }
}
