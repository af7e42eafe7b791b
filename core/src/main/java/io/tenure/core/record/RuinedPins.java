package io.tenure.core.record;

import com.google.protobuf.ByteString;
import io.tenure.core.config.change.Places;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.ShardMark;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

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
        Async.attempt(() -> mend(primary)).always(() -> mending.remove(primary));
      }
      throw damaged;
    }
  }

  private Async<Done> mend(PrimaryHandle primary) {
    ShardMark.Builder mark = ShardMark.newBuilder().setVersion(configView.version());
    if (primary.shard().table() == ShardId.DIRECTORY) {
      // It is slot 0's mark too, which closes the lists whose entries this keeper has let go of.
      ListChain chain = configView.chain(ShardId.DIRECTORY, 0);
      KeeperList current = ConfigView.current(chain);
      List<KeeperList> unfinished = configView.unfinished(chain);
      if (unfinished.stream().anyMatch(list -> mayHaveLetGo(chain, list))) {

        mark.setMaybeClosedBelow(current.getIndex());
      }
      mark.setOpenFrom((unfinished.isEmpty() ? current : unfinished.getLast()).getIndex());
    }
    return configView
        .control()
        .isLatest(mark.getVersion())
        .then(
            latest ->
                // One that a replica has mended meanwhile may have been raised since.
                latest && primary.isDamaged(KEY)
                    ? primary.commit(new Change.Mark(KEY, mark.build().toByteString()))
                    : Async.DONE);
  }

  /** Only a keeper that leaves does so, upon news of the list's end which may be lost since. */
  private boolean mayHaveLetGo(ListChain chain, KeeperList list) {
    return isOn(list)
        && IntStream.rangeClosed(list.getIndex(), ConfigView.current(chain).getIndex())
            .anyMatch(
                index -> {
                  KeeperList later = ConfigView.list(chain, index);
                  return later == null
                      || !isOn(later)
                      || Places.keyIndex(later) != Places.keyIndex(list);
                });
  }

  private boolean isOn(KeeperList list) {
    return list.getMembersList().stream().anyMatch(configView::isOurs);
  }
}
