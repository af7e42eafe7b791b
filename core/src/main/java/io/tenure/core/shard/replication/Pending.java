package io.tenure.core.shard.replication;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.Need;
import io.tenure.core.store.Frames;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardEntry;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** An entry or a read on its way through a {@link CommitMachine}, and its result. */
final class Pending extends Async<Done> {
  /**
   * A larger state is framed as it is sent, since its caller's copy is all that the heap allows.
   */
  private static final int MOST_COPIED_BYTES = 16 << 10;

  /** Whether a member that is incomplete must be sent the whole record, and not just a head. */
  final boolean needsBody;

  /** Whether any member may have it as a whole record. */
  final boolean mayBeWhole;

  private final boolean isHead;

  /** What the budgets count for it while it is awaited. */
  int bytes;

  // An entry has one of these until no budget counts it. After that only the disk has it.
  private byte @Nullable [] frame;
  private @Nullable ShardEntry large;

  /** Among those that wait to be confirmed. */
  @Nullable Pending next;

  private @Nullable Runnable onSynced;

  /** What a caller waits to hear that it has committed on; null if none does, and for a read. */
  @Nullable Need need;

  private Pending(boolean needsBody, boolean mayBeWhole, boolean isHead) {
    this.needsBody = needsBody;
    this.mayBeWhole = mayBeWhole;
    this.isHead = isHead;
  }

  static Pending of(long shard, long position, Change.Single change, boolean needsBody) {
    ShardEntry.Kind kind = change.kind();
    var entry =
        new Pending(
            needsBody, needsBody || kind == ShardEntry.Kind.PUT, kind == ShardEntry.Kind.HEAD);
    int bytes = Frames.bytes(change.key().size(), change.head().size(), change.body().size());
    if (bytes <= MOST_COPIED_BYTES) {
      var out = ByteBuffer.allocate(bytes);
      Frames.put(out, shard, position, kind, change.key(), change.head(), change.body());
      entry.frame = out.array();
    } else {
      entry.large =
          ShardEntry.newBuilder()
              .setPosition(position)
              .setKind(kind)
              .setKey(change.key())
              .setHead(change.head())
              .setBody(change.body())
              .build();
    }
    if (change instanceof Change.Grant grant && !needsBody) {
      entry.onSynced = grant.synced();
    }
    return entry;
  }

  /** One that an earlier primary appended. */
  static Pending onDisk() {
    return new Pending(true, true, false);
  }

  static Pending read() {
    return new Pending(false, false, false);
  }

  void appendTo(Store.Replica disk) {
    if (frame != null) {
      disk.append(ByteBuffer.wrap(frame), 0);
    } else if (large != null) {
      disk.append(large);
    }
  }

  /** Says whether it could, without the disk. */
  boolean addTo(BatchWriter batch, boolean asWholeRecord) {
    if (asWholeRecord && isHead) {
      return false;
    }
    if (frame != null) {
      batch.add(frame);
    } else if (large != null) {
      batch.add(large);
    }
    return frame != null || large != null;
  }

  /** Null if only the disk has it. */
  @Nullable ShardEntry entry() {
    return frame == null ? large : Frames.entry(ByteBuffer.wrap(frame), 0);
  }

  void leaveToDisk() {
    frame = null;
    large = null;
    onSynced = null;
  }

  /** Whether its caller is told once it is synced, whatever is before it. */
  boolean overtakes() {
    return onSynced != null;
  }

  /** Every member has synced it, and an earlier entry holds up its commit. */
  void overtake() {
    Runnable listener = onSynced;
    onSynced = null;
    if (listener != null) {
      listener.run();
    }
  }
}
