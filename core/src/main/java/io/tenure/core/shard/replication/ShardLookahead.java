package io.tenure.core.shard.replication;

import io.tenure.core.port.Prefetcher;
import io.tenure.core.shard.Replica;
import io.tenure.core.shard.Replicas;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardRun;
import java.util.ArrayList;
import java.util.List;

/** The steps through the objects of many shards, for a {@link Prefetcher}. */
final class ShardLookahead {
  private final Prefetcher fetch = new Prefetcher();
  private final Store store;

  ShardLookahead(Store store) {
    this.store = store;
  }

  void forAdvancing(List<Primary> primaries) {
    for (Primary primary : primaries) {
      fetch.read(primary.machine.questions() + primary.tail.committed());
    }
    var due = new ArrayList<Store.Replica>(primaries.size());
    for (Primary primary : primaries) {
      if (primary.machine.mayCommit()) {
        due.add(primary.replica.disk());
      }
    }
    store.prefetchCommits(due);
  }

  /** For a backup that appends each run, and commits what came before. */
  void forFollowing(List<ShardRun> runs, Replicas held) {
    var replicas = new ArrayList<Replica>(runs.size());
    for (ShardRun run : runs) {
      Replica replica = held.find(run.getShard());
      if (replica != null) {
        replicas.add(replica);
      }
    }
    var disks = new ArrayList<Store.Replica>(replicas.size());
    for (Replica replica : replicas) {
      fetch.read(replica.term());
      disks.add(replica.disk());
    }
    store.prefetchCommits(disks);
  }
}
