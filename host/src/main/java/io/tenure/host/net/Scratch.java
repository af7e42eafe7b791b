package io.tenure.host.net;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Takes messages to and from socket buffers through one array, which stays in the processor's
 * cache. Protobuf is fastest on arrays, and given a native buffer would make a new one each time.
 */
final class Scratch {
  private static final int MOST_KEPT_BYTES = 2 << 20;

  private byte[] kept = new byte[0];

  /** Apart, since whoever borrows it may send before they have read it all. */
  private byte[] lent = new byte[0];

  /** Parses the rest of the frame. The message shares no bytes with it. */
  <M> M parse(Parser<M> parser, ByteBuf frame) throws InvalidProtocolBufferException {
    int size = frame.readableBytes();
    byte[] bytes = atLeast(size);
    frame.getBytes(frame.readerIndex(), bytes, 0, size);
    return parser.parseFrom(bytes, 0, size);
  }

  /** The rest of the frame, from index zero, in an array that only the next such call reuses. */
  byte[] lend(ByteBuf frame) {
    int size = frame.readableBytes();
    if (size > lent.length && size <= MOST_KEPT_BYTES) {
      lent = new byte[Math.min(MOST_KEPT_BYTES, 2 * size)];
    }
    byte[] bytes = size > lent.length ? new byte[size] : lent;
    frame.getBytes(frame.readerIndex(), bytes, 0, size);
    return bytes;
  }

  void write(MessageLite body, ByteBuf frame) {
    int size = body.getSerializedSize();
    byte[] bytes = atLeast(size);
    try {
      body.writeTo(CodedOutputStream.newInstance(bytes, 0, size));
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    frame.writeBytes(bytes, 0, size);
  }

  private byte[] atLeast(int size) {
    if (size > MOST_KEPT_BYTES) {
      return new byte[size];
    }
    if (size > kept.length) {
      kept = new byte[Math.min(MOST_KEPT_BYTES, 2 * size)];
    }
    return kept;
  }
}
