package io.tenure.core.shard.replication;

import static io.tenure.core.shard.replication.BatchWriter.FORMAT;
import static io.tenure.core.shard.replication.BatchWriter.HEADER_BYTES;

import com.google.protobuf.CodedInputStream;
import io.tenure.core.store.Frames;
import io.tenure.core.wire.ShardRun;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a {@link BatchWriter}'s batch, and leaves its frames where they lie. */
record BatchReader(ByteBuffer in, List<Run> runs) {
  /** Its frames lie between the two offsets. */
  record Run(
      long shard,
      long term,
      long committed,
      long unvouchedFrom,
      ShardRun rareFields,
      int framesAt,
      int end) {
    boolean hasEntries() {
      return framesAt < end;
    }
  }

  /** Null unless the batch is whole, and every frame passes its checksums. */
  static @Nullable BatchReader open(byte[] bytes, int offset, int length) {
    if (length < HEADER_BYTES || bytes[offset] != FORMAT) {
      return null;
    }
    var batch = new BatchReader(ByteBuffer.wrap(bytes).slice(offset, length), new ArrayList<>());
    var input = CodedInputStream.newInstance(bytes, offset, length);
    try {
      input.skipRawBytes(HEADER_BYTES);
      while (!input.isAtEnd()) {
        Run run = readRun(input);
        if (!batch.isSound(run)) {
          return null;
        }
        batch.runs.add(run);
      }
    } catch (IOException malformed) {
      return null;
    }
    return batch;
  }

  long id() {
    return in.getLong(BatchWriter.ID);
  }

  long toIncarnation() {
    return in.getLong(BatchWriter.TO_INCARNATION);
  }

  private static Run readRun(CodedInputStream input) throws IOException {
    long shard = input.readRawVarint64() << 32 | input.readRawVarint64();
    long term = input.readRawVarint64();
    long committed = input.readRawVarint64();
    long unvouchedFrom = input.readRawVarint64();
    int rareBytes = input.readRawVarint32();
    ShardRun rare =
        rareBytes == 0
            ? ShardRun.getDefaultInstance()
            : ShardRun.parseFrom(input.readRawBytes(rareBytes));
    int frameBytes = Integer.reverseBytes(input.readFixed32());
    int framesAt = input.getTotalBytesRead();
    input.skipRawBytes(frameBytes);
    return new Run(shard, term, committed, unvouchedFrom, rare, framesAt, framesAt + frameBytes);
  }

  private boolean isSound(Run run) {
    int at = run.framesAt;
    while (at < run.end && Frames.isSound(in, at) && Frames.shard(in, at) == run.shard) {
      at += Frames.bytesAt(in, at);
    }
    return at == run.end;
  }
}
