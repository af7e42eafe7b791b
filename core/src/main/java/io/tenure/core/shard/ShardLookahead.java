package io.tenure.core.shard;

import io.tenure.core.port.Prefetcher;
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

  void forAdvancing(List<Leader> leaders) {
    members(leaders);
    var due = new ArrayList<Leader>(leaders.size());
    for (Leader leader : leaders) {
      if (leader.canCommit()) {
        due.add(leader);
      }
    }
    for (Leader leader : due) {
      fetch.read(leader.tail().peek());
    }
    store.prefetchCommits(disks(due));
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

  private void members(List<Leader> leaders) {
    for (Leader leader : leaders) {
      fetch.read(leader.questions());
    }
    for (Leader leader : leaders) {
      fetch.read(leader.backupCount() + leader.tail().committed());
    }
    for (Leader leader : leaders) {
      fetch.read(leader.syncedEverywhere());
    }
  }

  private static List<Store.Replica> disks(List<Leader> leaders) {
    var disks = new ArrayList<Store.Replica>(leaders.size());
    for (Leader leader : leaders) {
      disks.add(leader.replica().disk());
    }
    return disks;
  }
}
