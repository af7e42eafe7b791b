package io.tenure.core.history;

import io.tenure.core.record.ConfigView;
import io.tenure.core.shard.ShardId;
import io.tenure.core.view.ClusterView;
import io.tenure.core.wire.FeedPull;
import io.tenure.core.wire.ObjectClass;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells when a retired cluster has given its archivers everything. They ask every host, so the
 * leader hears from those of each class and part, and a new leader needs nothing from the last.
 */
final class StoredEnds {
  private final ConfigView configView;
  private final Map<ShardId, Long> storedIn = new HashMap<>();

  StoredEnds(ConfigView configView) {
    this.configView = configView;
  }

  void note(int table, FeedPull pull) {
    shardsOf(table)
        .filter(shard -> shard.index() % pull.getParts() == pull.getPart())
        .forEach(shard -> storedIn.merge(shard, pull.getEndStoredIn(), Math::max));
    configView.group().configuration().getClassesList().stream()
        .filter(ObjectClass::getHistory)
        .flatMap(type -> shardsOf(type.getTable()))
        .mapToLong(shard -> storedIn.getOrDefault(shard, 0L))
        .min()
        .ifPresent(configView.control()::announceArchived);
  }

  private Stream<ShardId> shardsOf(int table) {
    ClusterView view = configView.view();
    return IntStream.range(0, view.shardCount())
        .mapToObj(index -> new ShardId(table, index))
        .filter(shard -> view.shard(shard.packed()) != null);
  }
}
