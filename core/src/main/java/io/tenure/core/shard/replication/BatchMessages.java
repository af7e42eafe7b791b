package io.tenure.core.shard.replication;

import io.tenure.core.store.Frames;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardRun;
import java.util.Objects;

/**
 * Turns a flat batch into the message that says the same, and back. Release 0.4.1 opens each link
 * with the message.
 */
public final class BatchMessages {
  private BatchMessages() {}

  public static ShardBatch toMessage(byte[] flat, int length) {
    BatchReader batch = Objects.requireNonNull(BatchReader.open(flat, 0, length));
    var message = ShardBatch.newBuilder().setId(batch.id()).setToIncarnation(batch.toIncarnation());
    for (BatchReader.Run each : batch.runs()) {
      ShardRun.Builder run =
          each.rareFields().toBuilder()
              .setShard(each.shard())
              .setTerm(each.term())
              .setCommitted(each.committed())
              .setUnvouchedFrom(each.unvouchedFrom());
      for (int at = each.framesAt(); at < each.end(); at += Frames.bytesAt(batch.in(), at)) {
        run.addEntries(Frames.entry(batch.in(), at));
      }
      message.addRuns(run);
    }
    return message.build();
  }

  static void write(ShardBatch message, BatchWriter out) {
    out.begin(message.getId(), message.getToIncarnation());
    for (ShardRun run : message.getRunsList()) {
      ShardRun.Builder rare =
          run.toBuilder().clearShard().clearTerm().clearCommitted().clearUnvouchedFrom();
      out.beginRun(
          run.getShard(),
          run.getTerm(),
          run.getCommitted(),
          run.getUnvouchedFrom(),
          rare.clearEntries().build());
      run.getEntriesList().forEach(out::add);
    }
  }
}
