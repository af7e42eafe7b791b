package io.tenure.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.protocol.wire.Patch;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.RequestOrBuilder;
import io.tenure.protocol.wire.Write;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32;

/** Sends a large state as its difference from the last. Nothing stores a patch. */
public final class Patches {
  /** A smaller state goes whole. */
  public static final int LEAST_STATE_BYTES = 4 << 10;

  private Patches() {}

  /** Empty if the state is small, or the patch would have over half of its size. */
  public static Optional<Patch> between(ByteString base, ByteString next) {
    return between(base, next, Integer.MAX_VALUE);
  }

  /** The same, and gives up past so many bytes, which are at least 2 KiB. */
  public static Optional<Patch> between(ByteString base, ByteString next, int mostBytes) {
    if (Math.min(base.size(), next.size()) < LEAST_STATE_BYTES) {
      return Optional.empty();
    }
    ByteBuffer bytes = next.asReadOnlyByteBuffer().slice();
    return new BlockMatcher(base.asReadOnlyByteBuffer().slice(), bytes)
        .ops(Math.min(mostBytes, next.size() / 2))
        .map(
            ops ->
                Patch.newBuilder().setOps(ops).setLength(next.size()).setCrc32(crc(bytes)).build());
  }

  /**
   * Empty if the patch is malformed, or was made from another base.
   *
   * @param mostBytes the longest result, and all that is allocated
   */
  public static Optional<ByteString> apply(ByteString base, Patch patch, int mostBytes) {
    if (patch.getLength() < 0 || patch.getLength() > mostBytes) {
      return Optional.empty();
    }
    ByteBuffer from = base.asReadOnlyByteBuffer().slice();
    ByteBuffer ops = patch.getOps().asReadOnlyByteBuffer().slice();
    ByteBuffer result = ByteBuffer.allocate(patch.getLength());
    CodedInputStream in = patch.getOps().newCodedInput();
    try {
      while (!in.isAtEnd()) {
        long literal = in.readUInt64();
        if (!copy(ops, in.getTotalBytesRead(), literal, result)) {
          return Optional.empty();
        }
        in.skipRawBytes((int) literal);
        if (!copy(from, in.readUInt64(), in.readUInt64(), result)) {
          return Optional.empty();
        }
      }
    } catch (IOException truncated) {
      return Optional.empty();
    }
    return !result.hasRemaining() && crc(result.flip()) == patch.getCrc32()
        ? Optional.of(UnsafeByteOperations.unsafeWrap(result.array()))
        : Optional.empty();
  }

  public static boolean isIn(RequestOrBuilder request) {
    return request.hasTransact()
        ? request.getTransact().getPartsList().stream().anyMatch(part -> part.getWrite().hasPatch())
        : request.getWrite().hasPatch();
  }

  /** The write that may have a patch: a plain one, or one with letters. Otherwise an empty one. */
  public static Write writeIn(RequestOrBuilder request) {
    return request.getTransact().getPartsCount() == 1
        ? request.getTransact().getParts(0).getWrite()
        : request.getWrite();
  }

  /** A copy of the call with a patch for its state; or the call itself, if that would not pay. */
  public static Request.Builder shrink(Request.Builder request, ByteString base) {
    Write write = writeIn(request);
    return between(base, write.getState())
        .map(patch -> with(request.clone(), write.toBuilder().clearState().setPatch(patch)))
        .orElse(request);
  }

  /** The call as it was before that. */
  public static Optional<Request> expand(Request request, ByteString base) {
    Write write = writeIn(request);
    return apply(base, write.getPatch(), Limits.STATE_BYTES)
        .map(state -> with(request.toBuilder(), write.toBuilder().clearPatch().setState(state)))
        .map(Request.Builder::build);
  }

  private static Request.Builder with(Request.Builder request, Write.Builder write) {
    if (request.hasWrite()) {
      return request.setWrite(write);
    }
    request.getTransactBuilder().getPartsBuilder(0).setWrite(write);
    return request;
  }

  private static boolean copy(ByteBuffer from, long offset, long length, ByteBuffer to) {
    if (length < 0 || length > to.remaining() || offset < 0 || offset > from.limit() - length) {
      return false;
    }
    to.put(to.position(), from, (int) offset, (int) length).position(to.position() + (int) length);
    return true;
  }

  private static int crc(ByteBuffer bytes) {
    var crc = new CRC32();
    crc.update(bytes.duplicate());
    return (int) crc.getValue();
  }
}
