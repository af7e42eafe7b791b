package io.tenure.core.record;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.StandbyCopy;
import io.tenure.core.work.Permit;
import io.tenure.protocol.PatchTries;
import io.tenure.protocol.Patches;
import io.tenure.protocol.wire.Patch;
import org.jspecify.annotations.Nullable;

/** Sends a standby a large body as a patch to the copy just before, and whole if it lacks that. */
final class CopyPatches {
  static final ClusterAnswer SEND_WHOLE = ClusterAnswer.newBuilder().setAskAgain(true).build();

  /** It bounds the search, for which the shard loop waits. */
  private static final int MOST_BYTES = 64 << 10;

  private final PatchTries tries = new PatchTries();

  /** Before the change commits. Null if the body is to go whole. */
  @Nullable Patch make(SeatRecord record, Head next, ByteString body) {
    if (body.size() < Patches.LEAST_STATE_BYTES
        || record.bodyBytes() < Patches.LEAST_STATE_BYTES
        || !follows(record.head(), next)
        || !record.configView().groupRuns(Release.V0_5)
        || !tries.isWorthOne()) {
      return null;
    }
    ByteString base = stored(record.served(), record.keyBytes());
    Patch patch = Patches.between(base, body, MOST_BYTES).orElse(null);
    tries.tried(patch != null);
    return patch;
  }

  /** With no room to keep the whole for a second try, that goes at once. */
  static Async<ClusterAnswer> send(ClusterRpc rpc, int seat, ClusterRequest whole, Patch patch) {
    ClusterRequest.Builder small = whole.toBuilder();
    small.getCopyBuilder().clearBody().setPatch(patch);
    return rpc.memory()
        .keepIfRoom(
            whole,
            kept ->
                kept == null
                    ? rpc.ask(seat, whole.toBuilder())
                    : rpc.ask(seat, small)
                        .then(
                            answer ->
                                answer.getAskAgain()
                                    ? rpc.ask(seat, kept.toBuilder())
                                    : Async.of(answer)));
  }

  /** At the standby, which has the key's lock. Null if the patch does not fit what it keeps. */
  static @Nullable ByteString apply(ServedShard served, ByteString key, StandbyCopy copy) {
    Patch patch = copy.getPatch();
    return follows(served.readToReplace(key), copy.getHead())
        ? Patches.apply(stored(served, key), patch, patch.getLength()).orElse(null)
        : null;
  }

  /** Empty if it is damaged, which a whole body then mends. */
  private static ByteString stored(ServedShard served, ByteString key) {
    try {
      return served.primary().body(key, Permit.WITHIN_STEP);
    } catch (Refusal damaged) {
      return ByteString.EMPTY;
    }
  }

  private static boolean follows(Head base, Head next) {
    return base.getGeneration() == next.getGeneration()
        && base.getList() == next.getList()
        && base.getSequence() + 1 == next.getSequence();
  }
}
