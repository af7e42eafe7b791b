package io.tenure.core.shard.replication;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.wire.ShardRun;
import io.tenure.core.wire.TermStart;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class FlatBatchTest {
  private static final ShardEntry SAVE =
      ShardEntry.newBuilder()
          .setPosition(8)
          .setKind(ShardEntry.Kind.PUT)
          .setKey(copyFromUtf8("key"))
          .setHead(copyFromUtf8("head"))
          .setBody(copyFromUtf8("state".repeat(300)))
          .build();

  private static final ShardBatch BATCH =
      ShardBatch.newBuilder()
          .setId(3)
          .setToIncarnation(-5)
          .addRuns(ShardRun.newBuilder().setShard(1).setTerm(2).setUnvouchedFrom(9).setHorizon(4))
          .addRuns(
              ShardRun.newBuilder()
                  .setShard(1L << 32)
                  .setTerm(6)
                  .setCommitted(7)
                  .setStart(TermStart.newBuilder().setCommitted(7).setLast(9))
                  .addEntries(SAVE)
                  .addEntries(SAVE.toBuilder().setPosition(9).clearBody().setBodyLost(true)))
          .build();

  private final byte[] flat = flat(BATCH);

  @Test
  void bothFormsSayTheSame() {
    assertThat(BatchMessages.toMessage(flat, flat.length)).isEqualTo(BATCH);
  }

  @Test
  void aBatchThatIsCutShortIsRefusedUnlessItEndsWithARun() {
    int firstRun = flat(BATCH.toBuilder().removeRuns(1).build()).length;
    for (int length = 0; length < flat.length; length++) {
      assertThat(BatchReader.open(flat, 0, length) != null)
          .as("%d bytes", length)
          .isEqualTo(length == BatchWriter.HEADER_BYTES || length == firstRun);
    }
  }

  @Test
  void noChangedByteOfAnEntryIsTakenAndNoneElsewhereThrows() {
    ShardBatch.Builder bare = BATCH.toBuilder();
    bare.getRunsBuilder(1).clearEntries();
    int entriesFrom = flat(bare.build()).length;
    for (int at = 0; at < flat.length; at++) {
      byte[] damaged = flat.clone();
      damaged[at] ^= (byte) 0x81;
      BatchReader read = BatchReader.open(damaged, 0, damaged.length);
      assertThat(at < entriesFrom || read == null).as("byte %d", at).isTrue();
    }
  }

  private static byte[] flat(ShardBatch message) {
    var writer = new BatchWriter();
    BatchMessages.write(message, writer);
    return Arrays.copyOf(writer.array(), writer.size());
  }
}
