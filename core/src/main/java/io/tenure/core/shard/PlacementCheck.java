package io.tenure.core.shard;

import io.tenure.core.port.Scheduler;
import io.tenure.core.store.Store;
import io.tenure.core.wire.MemoryState;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.ShardTerm;
import io.tenure.core.work.Memory;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The host's policy, asked once for each table in a batch, and the limits that hold whatever the
 * rules say: a full disk, and a full memory.
 */
public final class PlacementCheck {
  /**
   * The objection at which a shard takes no new records either. Other hosts know it by its words.
   */
  public static final String NO_ROOM_FOR_RECORDS = "its disk is nearly full, even for new objects";

  private final Scheduler scheduler;
  private final Store store;
  private final Memory memory;
  private final Int2ObjectMap<String> objections = new Int2ObjectArrayMap<>();
  private @Nullable HostPolicy policy;

  public PlacementCheck(Scheduler scheduler, Store store, Memory memory) {
    this.memory = memory;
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

  public boolean hasDiskBound(int table) {
    return policy().hasDiskBound(table);
  }

  public boolean putsOff(Replica replica, int bytes) {
    boolean lacksStates = replica.isNew() || !replica.coverage().unheard().isEmpty();
    return policy().putsOff(replica.id.table(), store.unsyncedBytes() + bytes, lacksStates);
  }

  public boolean isOvergrown() {
    return store.isOvergrown();
  }

  public MemoryState memory() {
    return switch (memory.level()) {
      case ROOMY -> MemoryState.MEMORY_ROOMY;
      case TIGHT -> MemoryState.MEMORY_TIGHT;
      case FULL, OVERDRAWN -> MemoryState.MEMORY_FULL;
    };
  }

  private String shortage() {
    if (store.isOvergrown()) {
      return NO_ROOM_FOR_RECORDS;
    }
    if (memory.level() == Memory.Level.OVERDRAWN) {
      return "its memory is nearly used up";
    }
    return hasRoom() ? "" : "its disk is nearly full";
  }

  /** Why this host's copies of the table do not count toward a save; empty if they do. */
  public String objection(int table) {
    String objection = objections.get(table);
    if (objection == null) {
      if (objections.isEmpty()) {
        scheduler.soon(objections::clear);
      }
      objection = Objects.requireNonNullElse(policy().objection(table), shortage());
      objections.put(table, objection);
    }
    return objection;
  }

  public @Nullable String breach(int table, ShardTerm term) {
    return policy().breach(table, term);
  }

  /**
   * Whether the term's members, once complete, make every earlier copy needless: they are as many
   * as a save needs, and as far apart. One that is leaving may share a rack with its successor.
   * Free disk is not judged, since dropping copies is what frees it.
   */
  public boolean isFullSet(ShardState state, ShardTerm term) {
    return Terms.canSave(term)
        && (Terms.isVacant(state) || breach(state.getPlacement().getTable(), term) == null);
  }

  public HostPolicy.@Nullable Reservation reserve(ShardState shard, long bytes) {
    return hasRoom() ? policy().reserve(shard, bytes) : null;
  }

  private HostPolicy policy() {
    return Objects.requireNonNull(policy, "setPolicy was not called");
  }
}
