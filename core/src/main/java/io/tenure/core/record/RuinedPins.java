package io.tenure.core.record;

import com.google.protobuf.ByteString;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.ShardMark;
import java.util.HashSet;
import java.util.Set;

/**
 * Writes anew the mark that {@linkplain ServedShard#pin pins} a shard's configuration, if that is
 * damaged, since nothing can be served without it. No earlier primary can have pinned a version
 * later than the group's latest, so that one is safe in its place.
 */
final class RuinedPins {
  private static final ByteString KEY = ServedShard.seatMark(0).bytes();

  private final ConfigView configView;
  private final Set<PrimaryHandle> mending = new HashSet<>();

  RuinedPins(ConfigView configView) {
    this.configView = configView;
  }

  /** Before a shard is opened. Refuses until its mark can be read. */
  void requireSound(PrimaryHandle primary) {
    try {
      primary.head(KEY);
    } catch (Refusal damaged) {
      if (mending.add(primary)) {
        Async.attempt(() -> mend(primary, damaged)).always(() -> mending.remove(primary));
      }
      throw damaged;
    }
  }

  private Async<Done> mend(PrimaryHandle primary, Refusal damaged) {
    ShardMark.Builder mark = ShardMark.newBuilder().setVersion(configView.version());
    if (primary.shard().table() == ShardId.DIRECTORY) {
      // It is slot 0's mark too. That may have closed any list but the current one.
      ListChain chain = configView.chain(ShardId.DIRECTORY, 0);
      if (!configView.unfinished(chain).isEmpty()) {
        throw damaged;
      }
      mark.setOpenFrom(ConfigView.current(chain).getIndex());
    }
    return configView
        .control()
        .isLatest(mark.getVersion())
        .then(
            latest ->
                latest && isDamaged(primary)
                    ? primary.commit(new Change.Mark(KEY, mark.build().toByteString()))
                    : Async.DONE);
  }

  /** One that a replica has mended meanwhile may have been raised since. */
  private static boolean isDamaged(PrimaryHandle primary) {
    try {
      primary.head(KEY);
      return false;
    } catch (Refusal _) {
      return true;
    }
  }
}
