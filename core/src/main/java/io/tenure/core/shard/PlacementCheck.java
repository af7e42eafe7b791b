package io.tenure.core.shard;

import io.tenure.core.port.Scheduler;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.ShardTerm;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The host's policy, asked once for each table in a batch, and the one limit that holds whatever
 * the rules say: a full disk.
 */
public final class PlacementCheck {
  private final Scheduler scheduler;
  private final Store store;
  private final Int2ObjectMap<String> objections = new Int2ObjectArrayMap<>();
  private @Nullable HostPolicy policy;

  public PlacementCheck(Scheduler scheduler, Store store) {
    this.scheduler = scheduler;
    this.store = store;
  }

  public void setPolicy(HostPolicy hostPolicy) {
    policy = hostPolicy;
    store.keepFree(hostPolicy::wantedFreeBytes);
  }

  public boolean hasRoom() {
    return store.hasRoom();
  }

  /** Why this host's copies of the table do not count toward a save; empty if they do. */
  public String objection(int table) {
    String objection = objections.get(table);
    if (objection == null) {
      if (objections.isEmpty()) {
        scheduler.soon(objections::clear);
      }
      objection =
          Objects.requireNonNullElse(
              policy().objection(table), hasRoom() ? "" : "its disk is nearly full");
      objections.put(table, objection);
    }
    return objection;
  }

  public @Nullable String breach(int table, ShardTerm term) {
    return policy().breach(table, term);
  }

  public HostPolicy.@Nullable Reservation reserve(ShardState shard, long bytes) {
    return hasRoom() ? policy().reserve(shard, bytes) : null;
  }

  private HostPolicy policy() {
    return Objects.requireNonNull(policy, "setPolicy was not called");
  }
}
