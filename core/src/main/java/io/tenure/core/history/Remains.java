package io.tenure.core.history;

import io.tenure.core.record.Key;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.ShardId;
import io.tenure.core.store.Store;
import io.tenure.core.work.Work;
import io.tenure.core.work.WorkScheduler;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Looks through a host's replica for records that still have an erased object's state: a kept
 * change, a standby's copy, one carried for another cluster. Each goes by itself, in time.
 */
public record Remains(Store store, WorkScheduler work) {
  private static final int KEYS_PER_STEP = Store.Keys.FETCHED;

  /** A before-image's id is its cut's, its record's kind and its record's id. */
  private static final int CUT_DIGITS = 16;

  /**
   * Refuses while there is one, and says what it waits for.
   *
   * @param generations by id, the last that is erased
   */
  public Async<Done> requireNone(ShardId shard, Map<String, Long> generations) {
    Store.Replica replica = find(shard);
    return replica == null ? Async.DONE : search(replica, replica.keys(), generations);
  }

  private Store.@Nullable Replica find(ShardId shard) {
    return store.replicas().stream()
        .filter(each -> each.id() == shard.packed())
        .findAny()
        .orElse(null);
  }

  private Async<Done> search(
      Store.Replica replica, Store.Keys keys, Map<String, Long> generations) {
    return work.run(
            Work.BULK,
            () -> {
              if (!replica.equals(find(ShardId.unpack(replica.id())))) {
                throw Refusals.unavailable("a replica has just left this host");
              }
              List<Store.Front> fronts = keys.fronts(KEYS_PER_STEP);
              for (Store.Front front : fronts) {
                Key key = Key.parse(front.key());
                Long erased = generations.get(idIn(key));
                if (erased != null
                    && ShardFeed.parse(front.head()).getGeneration() <= erased
                    && !replica.body(front.key()).isEmpty()) {
                  throw Refusals.unavailable("it still keeps a state for " + keptFor(key));
                }
              }
              return Async.of(fronts.isEmpty());
            })
        .then(
            ended ->
                ended ? Async.DONE : keys.fetch().then(_ -> search(replica, keys, generations)));
  }

  /** Empty, as no id is, for a record that is no object's. */
  private static String idIn(Key key) {
    return switch (key.kind()) {
      case HOME, COPY, KEPT -> KeptChanges.idIn(key);
      case BEFORE_IMAGE ->
          key.id().charAt(CUT_DIGITS) == Key.Kind.HOME.code()
              ? key.id().substring(CUT_DIGITS + 1)
              : "";
      case DIRECTORY, MARK -> "";
    };
  }

  private static String keptFor(Key key) {
    return switch (key.kind()) {
      case KEPT -> "an archiver; see that one is running";
      case BEFORE_IMAGE -> "a backup";
      default -> "another cluster";
    };
  }
}
