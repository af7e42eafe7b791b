package io.tenure.core.shard.replication;

import io.tenure.core.port.Prefetcher;
import io.tenure.core.shard.Replica;
import io.tenure.core.shard.Replicas;
import java.util.ArrayList;
import java.util.List;

/** The steps through the objects of many shards, for a {@link Prefetcher}. */
final class ShardLookahead {
  private static final int LEAST_RUNS = 4;
  private static final int GROUP = 64;

  private final Prefetcher fetch = new Prefetcher();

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

  void forAdvancing(List<Primary> primaries) {
    for (Primary primary : primaries) {
      fetch.read(primary.tail.committed() + primary.members().backups.size());
    }
    for (Primary primary : primaries) {
      fetch.read(primary.tail.peek() + primary.disk.committed());
    }
    for (Primary primary : primaries) {
      List<BackupProgress> backups = primary.members().backups;
      for (int member = 0; member < backups.size(); member++) {
        fetch.read(backups.get(member).peek());
      }
    }
  }

  /** For a backup, before each run that it appends and commits. It looks a group ahead. */
  void forFollowing(List<BatchReader.Run> runs, int index, Replicas held) {
    if (index % GROUP != 0 || runs.size() - index < LEAST_RUNS) {
      return;
    }
    int count = Math.min(GROUP, runs.size() - index);
    var replicas = new ArrayList<Replica>(count);
    for (int run = index; run < index + count; run++) {
      Replica replica = held.find(runs.get(run).shard());
      if (replica != null) {
        replicas.add(replica);
      }
    }
    for (Replica replica : replicas) {
      fetch.read(replica.disk().id() + replica.coverage().horizon());
    }
    for (Replica replica : replicas) {
      fetch.read(replica.disk().last() + (replica.complete() ? 1 : 0));
    }
  }
}
