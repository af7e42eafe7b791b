package io.tenure.core.shard;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.ShardGivenUp;
import io.tenure.core.wire.ShardPlacement;
import io.tenure.core.wire.ShardRebuilt;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.TermIssue;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Where each shard is and should be, as of this host's controller position. */
public interface ShardMap {
  /** A shard's new placement, and its next term if that could be told beforehand. */
  record Move(ShardPlacement placement, @Nullable TermIssue issue) {}

  @Nullable ShardState state(ShardId shard);

  /** In order of table and index. A live view. */
  Collection<ShardState> states();

  /** Told which shards each command changed. */
  void onChange(Consumer<List<ShardId>> listener);

  /** Like {@link #onChange}, but not told of lodged grants, which come and go all the time. */
  void onMove(Runnable listener);

  /**
   * Says where shards should be, creating those that are new. Any placement is safe: new hosts join
   * at once, and a usable host that is no longer placed stays a member until they are complete. A
   * placed host that is not usable is left out, after a moment's wait for a substitute.
   */
  default Async<Done> place(List<ShardPlacement> placements) {
    return move(placements.stream().map(placement -> new Move(placement, null)).toList());
  }

  /** Places shards, and issues the terms that come with them in the same commit. */
  Async<Done> move(List<Move> moves);

  /** Completes once this host's map has all that was committed before the call. */
  Async<Done> catchUp();

  /** Keeps the shards that are lost from reopening until that configuration version is decided. */
  Async<Done> closeLostFor(long version);

  /** Lets the shards reopen that were closed for this version or an earlier one. */
  Async<Done> noteDecided(long version);

  /** Has lost shards start again, empty. Each order counts once, however often it is given. */
  Async<Done> giveUp(List<ShardGivenUp> shards);

  /** Passes on what a configuration says of a rebuild. One that is out of date does nothing. */
  Async<Done> noteRebuilt(List<ShardRebuilt> shards);

  /** Substitutes may be on their way until this ends, so that moment's wait is longer. */
  void planningUntil(Async<?> placed);
}
