package io.tenure.core.history;

import io.tenure.core.record.Key;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.ShardId;
import io.tenure.core.store.Store;
import io.tenure.core.work.Work;
import io.tenure.core.work.WorkScheduler;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Looks through a host's replica for records that still have an erased object's state: a kept
 * change, a standby's copy, one carried for another cluster. Each goes by itself, in time.
 */
public record Remains(Store store, WorkScheduler work) {
  private static final int KEYS_PER_STEP = 256;

  /** Whether there is one of that generation or an earlier. */
  public Async<Boolean> exist(ShardId shard, String id, long generation) {
    Store.Replica replica = find(shard);
    return replica == null ? Async.of(false) : search(replica, replica.keys(), id, generation);
  }

  private Store.@Nullable Replica find(ShardId shard) {
    return store.replicas().stream()
        .filter(each -> each.id() == shard.packed())
        .findAny()
        .orElse(null);
  }

  private Async<Boolean> search(
      Store.Replica replica, Store.Keys keys, String id, long generation) {
    return work.run(
            Work.BULK,
            () -> {
              if (!replica.equals(find(ShardId.unpack(replica.id())))) {
                throw Refusals.unavailable("a replica has just left this host");
              }
              List<Store.Front> fronts = keys.fronts(KEYS_PER_STEP);
              boolean found =
                  fronts.stream()
                      .anyMatch(
                          front ->
                              isOf(front, id, generation) && !replica.body(front.key()).isEmpty());
              return Async.of(
                  found || fronts.isEmpty() ? Optional.of(found) : Optional.<Boolean>empty());
            })
        .then(known -> known.map(Async::of).orElseGet(() -> search(replica, keys, id, generation)));
  }

  private static boolean isOf(Store.Front front, String id, long generation) {
    Key key = Key.parse(front.key());
    boolean named =
        switch (key.kind()) {
          case HOME, COPY, KEPT -> KeptChanges.idIn(key).equals(id);
          case BEFORE_IMAGE -> key.id().endsWith((char) Key.Kind.HOME.code() + id);
          case DIRECTORY, MARK -> false;
        };
    return named && ShardFeed.parse(front.head()).getGeneration() <= generation;
  }
}
