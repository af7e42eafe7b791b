package io.tenure.host.net;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.util.ReferenceCountUtil;
import io.tenure.protocol.tls.TlsFailures;
import java.io.IOException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** A connection that reads frames behind their lengths, and is closed at the first bad one. */
@SuppressWarnings("FutureReturnValueIgnored")
abstract class Framed extends ChannelInboundHandlerAdapter {

  private static final int PREFIX_BYTES = Integer.BYTES;

  private int maxFrameBytes;

  /** The start of a frame that the last read cut short, with its length. No other is copied. */
  private @Nullable ByteBuf unfinished;

  /** The frame is the buffer's readable bytes, and is valid only during the call. */
  abstract void read(ByteBuf frame) throws InvalidProtocolBufferException;

  /** More has come of a frame that is not yet whole. */
  void readPart() {}

  final void install(ChannelPipeline pipeline, int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
    pipeline.addLast(this);
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message)
      throws InvalidProtocolBufferException {
    var in = (ByteBuf) message;
    try {
      while (in.isReadable() && context.channel().isOpen()) {
        if (unfinished == null && missingBytes(in) <= 0) {
          readWhole(in);
        } else {
          gather(context, in);
        }
      }
    } finally {
      in.release();
    }
  }

  @Override
  public final void handlerRemoved(ChannelHandlerContext context) {
    ReferenceCountUtil.release(unfinished);
    unfinished = null;
  }

  private void readWhole(ByteBuf in) throws InvalidProtocolBufferException {
    int limit = in.writerIndex();
    int end = in.readInt() + in.readerIndex();
    read(in.writerIndex(end));
    in.setIndex(end, limit);
  }

  /** Room grows with what has come, so that a length alone claims no memory. */
  private void gather(ChannelHandlerContext context, ByteBuf in)
      throws InvalidProtocolBufferException {
    ByteBuf frame =
        unfinished != null ? unfinished : context.alloc().buffer(2 * in.readableBytes());
    unfinished = frame;
    frame.writeBytes(in, Math.min(in.readableBytes(), missingBytes(frame)));
    if (missingBytes(frame) == 0) {
      unfinished = null;
      try {
        readWhole(frame);
      } finally {
        frame.release();
      }
    } else {
      readPart();
    }
  }

  /** Of the first frame, or else of its length. */
  private int missingBytes(ByteBuf bytes) {
    long length =
        bytes.readableBytes() < PREFIX_BYTES ? 0 : bytes.getUnsignedInt(bytes.readerIndex());
    if (length > maxFrameBytes) {
      throw new TooLongFrameException("a frame of " + length + " bytes exceeds " + maxFrameBytes);
    }
    return PREFIX_BYTES + (int) length - bytes.readableBytes();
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
