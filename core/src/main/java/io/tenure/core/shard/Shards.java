package io.tenure.core.shard;

import io.tenure.core.port.Address;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The cluster's durable store of opaque records, as the layers above see it from one host. */
public interface Shards {
  /** Null unless this host serves the shard. */
  @Nullable PrimaryHandle primary(ShardId shard);

  /** Where the shard is served, or is about to be; null if nowhere. */
  @Nullable Address primaryAddress(ShardId shard);

  /**
   * Null unless the shard is between primaries: it has just lost one, or this host is about to
   * serve it. Otherwise completes when that is over, or after a second.
   */
  @Nullable Async<Done> failover(ShardId shard);

  /** Why a shard has no primary, for an error message. */
  String whyUnavailable(ShardId shard);

  /** The configuration version that last gave the shard up; 0 if none has. */
  long givenUpIn(ShardId shard);

  /** Whether the shard's rules have never been met here, so that it has no state. */
  boolean isVacant(ShardId shard);

  /** False while this host's disk is too full for its copies to count toward a save. */
  boolean hasRoom();

  List<PrimaryHandle> primaries();

  /** Told of each shard that this host starts to serve. */
  void onServe(Consumer<PrimaryHandle> listener);
}
