package io.tenure.core.shard.replication;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Need;
import io.tenure.core.wire.ShardEntry;
import org.jspecify.annotations.Nullable;

/** An entry or a read on its way through a {@link CommitMachine}, with whoever waits for it. */
final class Pending {
  /** Whether a member that is incomplete must be sent the whole record, and not just a head. */
  final boolean needsBody;

  /** Whether any member may have it as a whole record. */
  final boolean mayBeWhole;

  /** What the budgets count for it while it is awaited. */
  int bytes;

  /** Null once no budget counts it. The disk has it. */
  @Nullable ShardEntry entry;

  private @Nullable Need need;
  private @Nullable Async<Done> result;

  private Pending(@Nullable ShardEntry entry, boolean needsBody, boolean mayBeWhole) {
    this.entry = entry;
    this.needsBody = needsBody;
    this.mayBeWhole = mayBeWhole;
  }

  static Pending of(ShardEntry entry, boolean needsBody) {
    return new Pending(entry, needsBody, needsBody || entry.getKind() == ShardEntry.Kind.PUT);
  }

  /** One that an earlier primary appended. */
  static Pending onDisk() {
    return new Pending(null, true, true);
  }

  static Pending read(Async<Done> result) {
    var read = new Pending(null, false, false);
    read.result = result;
    return read;
  }

  Async<Done> await(Need wanted) {
    var awaited = new Async<Done>();
    need = wanted;
    result = awaited;
    return awaited;
  }

  boolean isRead() {
    return need == null;
  }

  boolean isAwaited() {
    return result != null;
  }

  /** What a caller waits to hear that it has committed on. */
  Need awaited() {
    return result == null || need == null ? Need.MEMBERS : need;
  }

  @Nullable Async<Done> takeResult() {
    Async<Done> taken = result;
    result = null;
    return taken;
  }

  void answer() {
    if (result != null) {
      result.complete(Done.DONE);
    }
  }

  void refuse(Refusal why) {
    if (result != null) {
      result.refuse(why);
    }
  }
}
