package io.tenure.core.controller.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;

/** Reads the controller's own bytes, which a checksum has already vouched for. */
public final class Formats {
  /** Of every file that the controller writes. */
  public static final int VERSION = 1;

  private Formats() {}

  public static <M> M parse(Parser<M> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException malformed) {
      throw new IllegalStateException(malformed);
    }
  }

  public static void requireKnown(String file, int format) {
    requireKnown(file, format, VERSION);
  }

  public static void requireKnown(String file, int format, int latest) {
    if (format < VERSION || format > latest) {
      throw new Refusal(
          ErrorCode.INVALID,
          "%s has format %d, and this release reads only up to %d; run the release that wrote it"
              .formatted(file, format, latest));
    }
  }
}
