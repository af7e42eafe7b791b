package io.tenure.core.shard.replication;

import io.tenure.core.port.Prefetcher;
import io.tenure.core.shard.Replica;
import io.tenure.core.shard.Replicas;
import io.tenure.core.store.Store;
import java.util.ArrayList;
import java.util.List;

/** The steps through the objects of many shards, for a {@link Prefetcher}. */
final class ShardLookahead {
  private static final int LEAST_RUNS = 4;

  private final long[] shards = new long[64];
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

  void forAnswers(List<BackupProgress.Sent> runs) {
    for (BackupProgress.Sent run : runs) {
      fetch.read(run.backup().peek() + run.machine().synced(CommitMachine.PRIMARY));
    }
  }

  void forMarks(List<Primary.SyncMark> marks) {
    for (Primary.SyncMark mark : marks) {
      fetch.read(mark.primary().shard + mark.machine().synced(CommitMachine.PRIMARY));
    }
  }

  /** For a backup, before each run that it appends and commits. It looks a group ahead. */
  void forFollowing(BatchReader batch, int index, Replicas held) {
    if (index % shards.length != 0 || batch.runs() - index < LEAST_RUNS) {
      return;
    }
    int count = batch.shardsAhead(shards);
    var replicas = new ArrayList<Replica>(count);
    for (int run = 0; run < count; run++) {
      Replica replica = held.find(shards[run]);
      if (replica != null) {
        replicas.add(replica);
      }
    }
    var disks = new ArrayList<Store.Replica>(count);
    for (Replica replica : replicas) {
      fetch.read(replica.term());
      disks.add(replica.disk());
    }
    store.prefetchCommits(disks);
  }
}
