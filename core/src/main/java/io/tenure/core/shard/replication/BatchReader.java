package io.tenure.core.shard.replication;

import static io.tenure.core.shard.replication.BatchWriter.COMMITTED;
import static io.tenure.core.shard.replication.BatchWriter.FORMAT;
import static io.tenure.core.shard.replication.BatchWriter.FRAMES_LENGTH;
import static io.tenure.core.shard.replication.BatchWriter.HEADER_BYTES;
import static io.tenure.core.shard.replication.BatchWriter.ID;
import static io.tenure.core.shard.replication.BatchWriter.RARE_LENGTH;
import static io.tenure.core.shard.replication.BatchWriter.RUN_HEADER_BYTES;
import static io.tenure.core.shard.replication.BatchWriter.TERM;
import static io.tenure.core.shard.replication.BatchWriter.TO_INCARNATION;
import static io.tenure.core.shard.replication.BatchWriter.UNVOUCHED_FROM;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.core.store.Frames;
import io.tenure.core.wire.ShardRun;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads a {@link BatchWriter}'s batch where it lies, one run at a time. */
final class BatchReader {
  final ByteBuffer in;
  private int runs;
  private int runAt;
  private int framesAt;
  private int end = HEADER_BYTES;

  private BatchReader(ByteBuffer in) {
    this.in = in;
  }

  /** Null unless the batch is whole, and every frame passes its checksums. */
  static @Nullable BatchReader open(byte[] bytes, int offset, int length) {
    var batch = new BatchReader(ByteBuffer.wrap(bytes).slice(offset, length));
    if (length < HEADER_BYTES || bytes[offset] != FORMAT) {
      return null;
    }
    while (batch.end < length) {
      if (!batch.hasWholeRun() || !batch.next() || !batch.isSound()) {
        return null;
      }
      batch.runs++;
    }
    batch.end = HEADER_BYTES;
    return batch;
  }

  long id() {
    return in.getLong(ID);
  }

  long toIncarnation() {
    return in.getLong(TO_INCARNATION);
  }

  int runs() {
    return runs;
  }

  /** Moves on to the next run, if there is one. */
  boolean next() {
    if (end == in.limit()) {
      return false;
    }
    runAt = end;
    framesAt = runAt + RUN_HEADER_BYTES + in.getInt(runAt + RARE_LENGTH);
    end = after(runAt);
    return true;
  }

  /** Gives the shards of this run and the next few, and returns how many there are. */
  int shardsAhead(long[] shards) {
    int count = 0;
    for (int at = runAt; at < in.limit() && count < shards.length; at = after(at)) {
      shards[count++] = in.getLong(at);
    }
    return count;
  }

  long shard() {
    return in.getLong(runAt);
  }

  long term() {
    return in.getLong(runAt + TERM);
  }

  long committed() {
    return in.getLong(runAt + COMMITTED);
  }

  long unvouchedFrom() {
    return in.getLong(runAt + UNVOUCHED_FROM);
  }

  ShardRun rareFields() {
    int from = runAt + RUN_HEADER_BYTES;
    try {
      return from == framesAt
          ? ShardRun.getDefaultInstance()
          : ShardRun.parseFrom(in.slice(from, framesAt - from));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(e);
    }
  }

  /** The run's frames lie from here to {@link #end}. */
  int framesAt() {
    return framesAt;
  }

  int end() {
    return end;
  }

  boolean hasEntries() {
    return framesAt < end;
  }

  private int after(int run) {
    return run + RUN_HEADER_BYTES + in.getInt(run + RARE_LENGTH) + in.getInt(run + FRAMES_LENGTH);
  }

  private boolean hasWholeRun() {
    long left = (long) in.limit() - end - RUN_HEADER_BYTES;
    return left >= 0
        && left
            >= Integer.toUnsignedLong(in.getInt(end + RARE_LENGTH))
                + Integer.toUnsignedLong(in.getInt(end + FRAMES_LENGTH));
  }

  private boolean isSound() {
    int at = framesAt;
    while (at < end && Frames.isSound(in, at) && Frames.shard(in, at) == shard()) {
      at += Frames.bytesAt(in, at);
    }
    try {
      rareFields();
    } catch (IllegalArgumentException unreadable) {
      return false;
    }
    return at == end;
  }
}
