package io.tenure.sim.objects;

import com.google.protobuf.ByteString;
import io.tenure.core.record.Key;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.work.Permit;
import java.util.List;
import java.util.function.Predicate;

/**
 * Takes the records of a table's first shard back to an earlier moment, under a controller that
 * stays current. That stands for a shard which reopens from a disk that was away.
 */
record Rewinding(Stage stage, String cluster, int table) {
  /** Gives what takes the whole shard back to now. */
  Runnable toNow() {
    return toNow(_ -> true);
  }

  /** The same, but its marks stay. No disk does that: it makes the first line of defence wrong. */
  Runnable toNowButForMarks() {
    return toNow(key -> Key.parse(key).kind() != Key.Kind.MARK);
  }

  private Runnable toNow(Predicate<ByteString> which) {
    stage.run(2);
    PrimaryHandle before = primary();
    List<Change.Save> records =
        keys(which).stream()
            .map(
                key -> new Change.Save(key, before.head(key), before.body(key, Permit.WITHIN_STEP)))
            .toList();
    return () -> {
      keys(which).forEach(key -> stage.await(primary().commit(new Change.Remove(key))));
      records.forEach(record -> stage.await(primary().commit(record)));
    };
  }

  private List<ByteString> keys(Predicate<ByteString> which) {
    return primary().scan().next(1_000).stream().filter(which).toList();
  }

  private PrimaryHandle primary() {
    return new Forgetting(stage).primary(cluster, new ShardId(table, 0));
  }
}
